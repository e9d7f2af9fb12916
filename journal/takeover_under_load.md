# Bookings after a takeover

## Problem

[On 40 machines](whole_target.md), bookings fell from 8,000/s to 2,900/s in the 15 s after a region's loss, and reached 6,262/s in the next, although the standby led after 3.2 s. The target is 90% at the other sites within 15 s.

## Runs

All have mirrored tables and pools of connections that book statement by statement.

| Run | Other sites' bookings |
|---|---|
| Simulation, 4 sites at 300/s with 300 connections each, one seed | At their rate from the third second, without a backlog from the sixth |
| `tools/measure_takeover --sites 3 --nodes-per-site 1 --rate 150 --connections 20`, once | At their rate from the fourth second. 100.7% of the first 15 s |
| 4 sites at 150/s during `ALTER COLUMN TYPE` of 3 million rows, on a busy machine, once | At their rate from the fourth second, without a backlog from the tenth |
| `tools/measure_takeover --rate 8000 --connections 600 --searches-per-booking 2` at a10df5aa, three runs on 32 cores | 2,750 to 4,000/s of the 7,000 offered in the 5 s **before** the loss, because the machine was saturated, and its processors waited 390 to 600 s for other tenants. 90% of that again in the fourth to sixth second. The first 15 s had 46% to 53% of the offered rate |

No acknowledged booking was lost in the runs of `measure_takeover`, which check that.

## What was ruled out

At these sizes nothing holds the other sites once the standby leads. The mirrors of the lost site resume from their positions, and are current within a second. Rows in doubt and refusals end with the takeover.
Before it, every pool fills with bookings that need the lost site and are retried at once, so the rate falls to almost nothing in the third second.

One lead was false. In the simulation, bookings took three round trips after a takeover, because its standby nodes accept clients.

## What remains

**The slow recovery on 40 machines was not reproduced, and no change was made for it.** That run differs in two ways, and neither was tested. One standby node replaced three, as leader and as gateway of 16,000 requests a second,
while it also ran the site's share of a backup and of the type change. And it had never read its 40 million rows.

The lost site's own pool returned after 1 s with 20 connections, after 3 s with 100, after 12 s with 400, and not within 17 s with 600 on the saturated machine.
The likely cause is the client, whose one thread interleaves all logins, at 10 ms or more each.
