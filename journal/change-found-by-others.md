# A change that only other nodes find

**The problem.** Only a read finds that a file has changed, and the reader then exits. Nodes that had nothing left to read waited five minutes before they asked the vault.
It was reported for 2 to 4 seats. The followers of a roster had it too.

**The rule.** A waiting peer asks the vault whenever more of its job's nodes have exited: they once ran, and their ports now refuse. In the test the last node fails 8 s after the change.
A fleet that waits for late, paused or cut-off peers still asks nothing for five minutes, and the gaps between questions still double.

**Not chosen.** Asking after any stall would have 10,000 nodes list the vault in each partition. A parting message from the reader would be more exact, but is lost if that is killed, and needs a flush at exit.

## The rules in detail

Each reader of an archived or forbidden file exits, so the other peers can be left waiting for them. A peer that waits
and may read no more therefore asks the vault itself. It first sends a `HEAD` for each lacking file that was listed as archived.
A member that has seen others exit then asks about each file that it lacks: 100 at once, and then one a second. A web server gets a `HEAD`.
A store gets a request for a byte past the file's end, which it refuses either way, and which costs no chunk.
It stops if a file is denied twice while others are served. No other peer's word can stop it.
