# GRD-13: a Java client's key update ended its connection

**Found by** an independent tester (a model).

**How it showed.** With a lowered `jdk.tls.keyLimits`, a large result ended with a reset connection.

**Cause.** The JDK repeats its KeyUpdate for each record that it reads until the server's arrives. The node allowed 32 records without application data.

**Fix.** Each record that the node has sent allows one more KeyUpdate. So the node's own output still bounds the work that a client can cause without sending data.

**Test.** `AcceptsAKeyUpdateForEachRecordThatItHasSent` in `tests/unit/net/tls_test.cc`.
