# A misspelled `interlock.speculation` was accepted

**Found by** an independent reviewer (a model) of the manual of 0.4.0.

**How it showed.** `SET interlock.speculaton = off` succeeded, and speculation stayed on.

**Cause.** Any name with a dot counted as an application's own parameter.

**Fix.** An unknown name with the prefix `interlock.` gets 42704 from `SET`, `set_config()`, `ALTER ROLE` and the start-up options. One that 0.4.0 stored for a role must not lock that user out,
so the login ignores it with a warning, and `ALTER ROLE ... RESET` removes it.

**Cost.** An application that used this prefix for its own parameters must rename them.

**Test.** `test_unknown_interlock_setting_is_refused`.
