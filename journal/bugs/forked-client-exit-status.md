# A history test failed although its clients had finished

**Symptom.** `test_node_catches_up_by_snapshot_under_load` failed once with "a client process failed", and no traceback or signal.
It was the only test on its worker that forked clients.

**Cause.** execnet runs a pytest-xdist worker on the main thread only if that thread is already idle. Otherwise it uses a thread that
`threading` did not start. A child that is forked from such a thread fails in Python 3.11's `threading._shutdown()`, and `multiprocessing`
exits with status 1 and prints nothing. Running the test on such a thread gave the same failure. 148 workers of a trivial suite all had the main
thread, but 1 of the 12 workers of the next full run did not.

**Fix.** A client process of `tools/faults/recorder.py` calls `os._exit(0)` once it has written its records. An exception still gives status 1,
and the error names the exit codes. The test is unchanged, and passes on such a thread. The start method `spawn` would give each process its own offset in `get_time()`.
