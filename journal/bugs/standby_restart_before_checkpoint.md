# A standby that restarted before its first checkpoint never took over

**Cause.** A restarted node applies entries only once a leader tells it that they are committed. With the primary gone, it never applied the record that starts the stream, and so never campaigned.

**Fix.** Every node takes a checkpoint when a stream or an epoch starts, and protection waits for the standby's.

**Test.** `test_standby.py`.
