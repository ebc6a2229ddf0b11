# The headline runs and the long copy of release 0.3.0

**Questions for separate machines.** What do five 8-core nodes with 2 GiB each and a disk of their own achieve on 32 million rows, which limits fail, and why?
Does the pacer's floor cost rate there without protecting anything? Does a copy of one hour finish through its faults, within its limits on progress, disk and memory?
One machine cannot answer them: its five nodes saturate one disk at a third of the load. The smallest cluster is the setting itself: five nodes, a machine for the writes and four for the reads.
The long copy occupies such a set for over an hour, so it gets a second one.
