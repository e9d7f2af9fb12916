# BUG-109: the event loop overflowed a signed integer

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** The undefined behaviour sanitizer stops a node that goes idle while its precise timer is pending, so `make sanitize` can fail by chance.
Without the sanitizer, the wrong result of the comparison is unused.

**Cause.** `wait_for_event()` compared `TimePoint::max()`, in microseconds, with the timer's expiry, in nanoseconds.

**Fix.** It limits the deadline first.

**Cost.** None.

**Tests.** Only the sanitizer can show it. A program that returns a deadline of 1 ms, posts a task, and then returns `TimePoint::max()` fails under it without the fix.
That program was run once and is not in the repository, because the unit tests are not built with sanitizers.
