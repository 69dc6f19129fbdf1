# Line rate on separate machines

## The question

On one machine, the peers of a fast fleet share its processors and its memory bus, their disks are loop devices, and no link has any delay. It holds about a dozen at 2.5 Gbit/s.
Does mete stay near the floor when two dozen peers each have their own disk and processors, at several Gbit/s, in three regions that are far apart? Does it when a fifth of them lose
power at the peak? How do 991d55c, libtorrent and a bare relay fare on the same links?

Three machines come first, to learn what a link and a disk carry there, and how many cores a peer needs.
