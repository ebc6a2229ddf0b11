# Where the time of the main job goes

**Question for separate machines.** On one machine, five cold nodes share one disk and saturate it, so that run cannot tell whether a node with its own disk and
2 GiB is limited by the processor, the disk, memory reclaim or waiting for others. What limits 0.2.0 at the headline size, and what could that hardware do?
The smallest cluster that answers it is the headline setting itself: five nodes and three client machines.
