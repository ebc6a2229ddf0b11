# The build's process and the threads' processors, on separate machines

**Questions for separate machines.** With a machine for each node and 2 GiB of memory, is a build in the worker better than one in the node? Do processors of their own shorten the primary's
write tail, and which order of builds lets a run with faults be valid? Five nodes on one machine share a disk and 32 cores, so it cannot show a saturated 8-core primary.
The smallest cluster that answers them is the headline setting: five nodes and three client machines.
