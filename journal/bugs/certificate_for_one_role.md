# GRD-12: a node accepted a certificate that its peers refuse

**Found by** an independent tester (a model).

**How it showed.** A reload accepted a certificate with only `serverAuth`. After the next restart of another node, the two could not connect.

**Cause.** The node verified its own certificate without a purpose.

**Fix.** It verifies it as a server's and as a client's, at start-up and at a reload.

**Test.** `test_reload_refuses_a_certificate_for_one_role`.
