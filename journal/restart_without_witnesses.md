# A restart that does without silent witnesses

## Problem

Under `standby`, a restarted site needed the answer of every other site, because any of them might be the only one to know that its disks were old.
So one region's loss beside another site's restart stopped both for good (K-1), and so did a region that returned with some of its disks (SUR-7, K-18). One unreachable site kept a restarted one down (K-19).

## Options

| Option | Result |
|---|---|
| Do without a witness whose nodes all show that they have lost their disks, as 0.4.0 did | It covers no region that stays away, and each mix of disks needs another rule. Removed |
| Two witnesses for each commit, and a majority for each campaign | Every commit would wait for the second nearest region |
| **After a timeout, resume with the witnesses that answer** | Chosen. A takeover still reads all |

**No rule can tell a destroyed witness from a slow one,** nor a restart from a rollback. So this has a price: a rollback of one region *while another is unreachable* loses what only that region had witnessed.
The promise covers one region. The snapshot must also have everything that the other witnesses and the standby have, and they get each entry at the same time. The skipped witness refuses the site when it returns.
The review proposed 2.5 s. The timeout is 5 s from the first answer, because a handshake over a round trip of 1 s takes longer, and a mistake would turn one fault into a loss.

## The model

`tests/model/survival` has the witness sets and fallback timestamps of the first specification, and was not rewritten. `tests/model/epochs.pml` has today's epochs, promises and restarts, and spin searches all of its 5.1 million states, with two campaigns.
With three campaigns, a search of an earlier version was stopped without a violation after 43 million states.

| Rule | Without it |
|---|---|
| No other node may hold an open promise, unless it says that its campaign has ended | The standby has taken over with the skipped witness |
| A witness that this site has promised to another node does not count | Two replaced primaries vouch for each other |
| A skipped witness with a rival's open promise fences the new epoch | The standby uses that witness's old answer, and then that of a successor of the other witness, which lacks the restart's unwitnessed promise |
| A takeover skips no witness | It loses that witness's entries |

The first draft of the third rule compared epochs, and gave takeovers the odd ones. The model refuted it: an earlier campaign can leave the same epoch at the skipped witness. Segments now name their campaign.
The model has no regions. So one rule is from reading: a witness in the candidate's own region does not count, because one rollback can bring back both.

The review had the rival withdraw its promise at the witnesses. But a standby on an empty disk would then withdraw a takeover that has happened. Its answer counts only for a campaign that skips a witness.
