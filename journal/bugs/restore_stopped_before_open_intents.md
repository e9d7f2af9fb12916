# A restore to a time stopped before the commits of open intents

**Symptom.** With survival `standby`, `restore --to-time` omitted transactions that had been acknowledged up to 111 ms before the time that it printed. No fault was needed.
An independent tester (a model) found it. A participant could also apply a transaction that its home site aborted.

**Cause.** The search for the target and the replay both assumed that each commit record after a closed timestamp has a larger timestamp. A closed timestamp promises only that the *prepare* precedes it.
Under `standby` a commit takes its timestamp from its intent and the votes, so its record follows up to a round trip of larger closed timestamps.

A second assumption failed too: that a client is answered after the time of the commit record. A takeover can lose the record of an acknowledged commit, and log it again seconds later.

**Fix.** `OpenIntents` limits each closed timestamp to below the open intents. The search and the replay stop only when that limit reaches the target.

- The search starts at a file near the target, so its first pass keeps the open intents at the start of each file. That pass also finds the commits whose intents precede the archive. The replay has those from the backup.
- While an intent of an earlier epoch is open, the earliest time of each event is the last one of that epoch. The printed time then precedes such a commit if the state omits it.

The alternative was to limit the exported closed timestamps. Those of entries are in the log, where snapshots and mirrors use them, so it would have delayed reads or added a field.

**Test.** `RestoreToTimeTest`. On 3 sites with a round trip of 150 to 200 ms and 16 writers, these restores lacked an acknowledged transaction:

| Faults | Before | After |
|---|---|---|
| None | 8 of 12 | 0 of 12 |
| Two takeovers | 9 of 24 | 0 of 12 |

**The other readers of closed timestamps**, checked by reading their code:

| Reader | Why it is not affected |
|---|---|
| Change feed, snapshots, mirrors | Under `standby` the home site prepares its writes too, and they wait for each undecided prepare |
| Backup | It cuts at marks, not at a timestamp, and is repeated while an inherited intent is open |
| `restore-site`, archiver, log retention | They use log indexes |
| `LossFinder` | It takes a relayed commit as lost only above the last surviving timestamp. A lost commit below that has its intent, and so its home part, in the surviving log |
| Settlements | A later commit can have a smaller timestamp than a settlement, but its decision follows that, and a site keeps the last 1,024 decisions in any case |
