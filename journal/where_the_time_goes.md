# Where the time goes at full size

**The question that needs separate machines.** One 32-core machine cannot hold 24 nodes with 320 million mirrored rows, and it runs out of
processors at 4 million rows a site. So its profile says little about a deployment. At full size, with a machine for each node: does a booking wait for
processors, disks, locks or the WAN; which machines finish last, and why; and what saturates first when the load rises?

## Method

Commit ed55474, default settings, TLS. 24 virtual machines of 8 AMD EPYC cores, 8 sites with the round trips of `interlock local` (80 to 120 ms), 40 million rows a site.
A site's nodes are 2 ms apart, and all traffic goes through tunnels that use the machines' cores. Each machine also runs its `pgbench` clients. `tools/measure_time` ran each phase
on all machines at once, and sampled `/proc` every second. Lock waiters are 12 samples of `interlock_lock_waits`. **Each column is one run,** in the order shown; `statements` ran twice.
Afterwards the tables held exactly the 3,151,712 acknowledged bookings, and all sums matched.

## The table

| | Load | `booking` | `booking`, no contention | Build mirrors | `statements`, mirrored | The same, 12,000/s offered |
|---|---|---|---|---|---|---|
| Work | 320 million rows, one connection a site | 2,400 clients, 200 bookings each | 14,400 clients, 100 each | 168 copies of 40 million rows | 2,400 clients, 200 each | 10,008 clients, 40 s |
| **Took, s** | 147 | 59.5 | 79.2 | 281 | 140, 130 | 8,074/s while all ran |
| **Limit, s** | 14 (a) | 22.3 (b) | 11.2 (b) | 45 (a) | 22.3 (b) | 12,000/s |
| First, half, 90%, last machine, s | 55, 73, 147, 147 | 35, 40, 46, 60 | 29, 50, 77, 79 | 251, 273, 281, 281 | 47, 67, 92, 140; 49, 69, 84, 130 | |
| Bookings/s while all machines ran | | 13,583 | 13,147 | | 7,366, 7,130 | 8,074 |
| Median, p99, maximum, ms | | 149, 434, 13,175 | 152, 7,849, 22,571 | | 290, 867, 8,824; 295, 926, 19,487 | 6,835, 27,771, 36,041, with the time behind schedule |
| Cores up to the 90%: the nodes computing | 14% | 10% | 12% | 16% | 17% | 18% |
| Sending: the tunnels and their kernel threads | 4% or more | 10% | 10% | 5% or more | 20% | 9% or more |
| Waiting for the disk | 0.3% | 1.3% | 1.2% | 0.2% | 1.5% | 1.6% |
| Taken by other tenants (steal) | 7% | 5% | 7% | 4% | 10% | 8% |
| Idle | 74% | 76% | 70% | 72% | 56% | 58% |
| Busiest replica thread, of one core | 0.17 | 0.66 | 0.67 | 0.05 | 0.57 | 0.62 |
| Node CPU for each booking, µs (c) | | 1,450 | | | 4,500 | 4,260 |

(a) The processor time that the nodes used, spread over all cores of the measured machines. It takes today's cost of a row as given, so the true limit is lower.
(b) Each client's bookings, one after another, at the mean round trip to the farthest participant, 111.6 ms. With the workload's lock waits the model gives 27.9 s.
(c) The nodes' cores up to the 90%, over the rate while all machines ran. That understates it a little.

**What a booking waits for,** as a mean in ms:

| | Statements before COMMIT | WAN, by the model | Lock waits, by Little's law | The rest of COMMIT: logs, batching, queues | In all |
|---|---|---|---|---|---|
| `booking` | 0 | 112 | 39 | 22 | 173 |
| `statements` | 187 | 112 | 17 | 14 | 330 |

## What it shows

1. **The machines mostly wait, and for each other, not for the WAN.** A speculated statement should cost no hand-over, but takes 10 to 15 ms at a leader and 20 to 25 ms at a follower.
   At ed55474 each one first has the leader confirm the catalog with a follower, and every hop waits for a paced turn. That alone holds the cluster at 7,200/s with 56% of its cores idle, where
   e3c885f had 13,600/s on such machines. One machine hid this: there the same check looks like CPU time. So the catalog in the transaction comes first, and a change of pacing must be judged
   with nodes that are 2 ms apart.
2. **The last machines are slow machines, and then followers.** In the load and in every contended run the last one had lost 2.7 to 4.3 of its 8 cores to other tenants. Twice such a node led, and handed over by
   itself because its log syncs were slow. Its clients stayed, and took twice the median's time. Clients that move away from a slow node would remove that tail. In the load, the two sites with steal took 104 and 147 s, against 55 to 74.
3. **The slowest 1% of batches are lock timeouts:** 71% of them were retried, against 1.2% of all. In `statements` only 3 to 4% of the slowest were retried.
4. **More clients give no more bookings, though no thread is full.** With 14,400 clients and no contention, the rate was that of 2,400 clients, the p99 was 7.8 s, and nothing was retried. The window includes 600 connections a node
   that prepare their statements one at a time, each behind a catalog check, so this run may measure that start more than a capacity. It is not explained, and needs a longer run.
5. **Offered load above the capacity builds an unbounded queue:** 36 s behind schedule after 40 s. There is no admission control.
6. **Mirrors cost processors everywhere.** Their threads take 6.5 of the nodes' 33 cores under load. Their build takes 4.7 minutes with 72% of the cores idle; each node has one flush thread at 0.5 to 0.6 of a core, and each leader 1.9 cores of workers.
   A run straight after the build was no slower than the next one, so the collapse that one machine shows after a build did not occur here.

## What went wrong in measuring

A test of processor speed before the load showed almost no steal on any machine. It came later, and moved between machines. Check it during each run, not before.
The sampler of one machine died during the mirror build, on a process that ended while it listed `/proc`. That machine's shares cover only the time before.
