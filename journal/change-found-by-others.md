# A change that only other nodes find

**The problem.** Only a read finds that a file has changed, and the reader then exits. Nodes that had nothing left to read waited five minutes before they asked the vault.
It was reported for 2 to 4 seats. The followers of a roster had it too.

**The rule.** A waiting peer asks the vault whenever more of its job's nodes have exited: they once ran, and their ports now refuse. In the test the last node fails 8 s after the change.
A fleet that waits for late, paused or cut-off peers still asks nothing for five minutes, and the gaps between questions still double.

**Not chosen.** Asking after any stall would have 10,000 nodes list the vault in each partition. A parting message from the reader would be more exact, but is lost if that is killed, and needs a flush at exit.
