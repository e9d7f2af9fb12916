# A lock timeout was reported as lost locks

**Found by** `RetransmissionStallsCauseOnlyLockTimeouts`, when other messages changed its seed's run: 1 to 5 of about 400 aborts were 40001 instead of 40P01.

**Cause.** A participant that times out tells the other participants directly. If the coordinator's links to two sites stall, that abort reaches the second site before the request does.
The second site then answered "no longer holds the transaction's locks", which could arrive before the first site's reply. The tuner missed that lock timeout too.

**Wrong guess.** That a lease probe reported the loss. Ignoring such a probe's reply changed nothing.

**Fix.** A first request of a transaction that has ended at the site gets no reply. Either its coordinator has ended it, or another reply is on its way. If that reply is lost, the probe after 1 s ends the round.
