# The probe for a freed lock never waited

**How it showed.** `tools/measure_faults` reported that an absent site's lock was free after 0.077 s, although the site counted as unreachable only after 2.2 s.

**Cause.** The holder and the probe both assigned a constant. With [locks by column](../column_locks.md), such assignments do not wait for each other, so the figure could not miss its target.
The test of the same promise was not affected: its holder reads the column.

**Fix.** The holder uses `FOR UPDATE`. The figure is 2.7 s again.
