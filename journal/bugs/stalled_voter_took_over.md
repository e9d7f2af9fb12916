# A voter with a stalled disk won the takeover, and never led

The simulation found it in 4 of 120 seeds, as soon as it stalled a region's disks. The stalled leader's lease ends after 6 s, when its followers campaign too, and a promise needs no write at the candidate.

A node with a write that has been pending for 2 s no longer campaigns. Some followers have none, because their leader cannot read its log, so a voter that hears a leader also waits 4 s longer.
The test is `simulation_with_standby`, with its stalls.
