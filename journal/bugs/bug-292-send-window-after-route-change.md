# BUG-292: the send window stays at 32 KiB after the round trip grows

**Found by** a developer (a model), as a lead. It was reproduced in a unit test, not in a cluster.

**How it showed.** After the round trip grows from 20 to 200 ms, a connection for changes or copies that always has data sends 32 KiB a round trip for 5 to 10 minutes. Mirrors then lag.

**Cause.** `SendWindow` takes any time above the minimum of the last two periods of 5 minutes for queueing, and cannot tell it from a longer route.

**Fix.** If the delay stays above the target for 15 s at the smallest window, its minimum becomes the new base. The cause may instead be the queue of other connections,
which would then raise each other's base in turn ([BUG-74](bug-74-mirrored-bulk-load.md)). So for 10 minutes after an adoption the window grows by an eighth a round and never doubles,
and each further adoption needs a stall four times as long.

**Options.** The unit test's model has senders that always have data, a round trip of 100 ms and one queue of 4 MiB/s. These are the highest queueing delays in 4 minutes, in ms:

| Senders, and the interval of their starts | Before | Adoption with backoff only | Also without doubling (chosen) | Also only for a stable round trip |
|---|---|---|---|---|
| 2, 20 s | 462 | 1,657 | 462 | 462 |
| 3, 20 s | 587 | 1,626 | 696 | 587 |
| 4, 1 s | 1,985 | 3,391 | 2,583 | 1,985 |
| 8, 5 s | 1,560 | 3,333 | 1,560 | 1,560 |
| 16, 20 s | 2,860 | 1,911 | 2,302 | 2,860 |

The last option requires the stall's round trips to be within 15 ms, so a route with jitter would never be adopted. Over 30 minutes neither of the last two was consistently better.
Pausing one connection to measure was not built, because it does not drain the queue of the others.

**Cost.** The chosen option's peak was higher in 4 of 24 such runs, by up to 30%, and lower in 2. In 30 minutes its worst case was 2,356 against 1,591 ms.
After an adoption, a burst needs six round trips to double its rate. Nothing was measured in a cluster.

The column "Before" is a lead: a sender that starts behind a standing queue takes it for its base, and doubles its window.

**Tests** (in `tests/unit/net/send_window_test.cc`). `AdoptsALongerRouteWithinAMinute`, `AdoptsFurtherLongerRoutes` and `AdoptingAnotherSendersQueueAddsNoDelay`.
