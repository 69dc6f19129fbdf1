# Only the disk says that it is full

**The problem.** The agent deleted the versions that it kept for their age while under a tenth of the disk was free. That share says nothing of what a sync needs.

**The rule.** A version within `--keep` goes only when a write has lacked room, one at a time and oldest first.

**The cost.** Old versions stay until a sync needs their room, so other programs on the disk may find it fuller.
