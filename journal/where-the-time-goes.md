# Where the time goes

## The question

No large fleet has run with real piece sizes, a disk for each node, and uneven links. One machine cannot hold such a fleet: 192 copies of 3 GB are 576 GB,
and the links add up to 150 Gbit/s. On such a fleet, how far from its floor is each node on a first night, on a night with 1% changed, and in a rollback?
In which phase is the rest spent, and what does the node wait for there? What changes when a fifth of the nodes lose power at the peak, some are slowed,
and a region is cut off? How do a45b5564 and libtorrent fare on the same machines?
