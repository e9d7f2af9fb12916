# CLI-15: a writing argument of `EXECUTE` ran twice

**Found by** an independent tester (a model), from the last lead beside CLI-1 to 7.

**How it showed.** `EXECUTE p(charge(), rate())` committed two charges if another session created `rate()` while `charge()` ran.

**Cause.** The second argument's error counted as an outdated catalog before any statement had started, so the step was repeated in the same attempt.

**Fix.** An argument that writes marks its step as irreversible, so it is not repeated.

**Test.** The case `argument` in `test_repeated_effects.py`. The tester's own case passes too.
