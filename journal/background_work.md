# Background work beside bookings

**Problem.** An import raised the bookings' p99 4 to 10 times. Beside a rewrite or a load they kept 70% of their rate, against a target of 90%.
Unless stated, each figure is one run on an idle 32-core virtual machine.

## The import

Three mirrored sites on one core each, 600 bookings a second, 1.5 million rows over 32 connections. The import saturates the core of its gateway, mostly on threads that bookings need too, so no priority helps.
Two [earlier versions](admission_control.md#background-work) paused for about as long as they parsed. That was too short, because parsing is a small part of a row's cost, and they were measured on an overloaded machine.

| Share of the gateway's time for parsing | All | 1/4 | **1/8** | 1/16 |
|---|---|---|---|---|
| The bookings' p99, over that without an import | 10.4 | 1.3 | 1.1 | 1.6 |
| Seconds for the import | 7.8 | 9.3 | 12.3 | 17.9 |

A share of measured time follows the machine's speed, which a limit on rows would not. The oldest chunk goes first: with equal turns, all 32 would finish parsing together, and reach the leader as one burst. That order was not measured alone.

The estimate of the commit rate needed two samples, 1 s apart, so the first second of any job was not paced. The home leader now answers from the tuner's reports, which cover all sites.
