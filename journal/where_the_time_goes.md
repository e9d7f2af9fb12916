# Where the time goes at full size

**The question that needs separate machines.** One 32-core machine cannot hold 24 nodes with 320 million mirrored rows, and it runs out of
processors at 4 million rows a site. So its profile says little about a deployment. At full size, with a machine for each node: does a booking wait for
processors, disks, locks or the WAN; which machines finish last, and why; and what saturates first when the load rises?
