# One bit that flipped on the way from the vault reached every copy

**Showed.** One bit was flipped in one answer, for a file with no sum. Four peers said done with it.

**Found by.** An outside test of 0790001.

**Cause.** Under the crash rule each piece is read once, and all later checks are against the root of that read.

**Fix.** Over plain HTTP from another machine, each chunk of such a file is read until two reads agree (`node/twice.go`,
`--read-twice`). Nothing cheaper exists: a flip in a chunk's only read looks to everyone like a vault that holds the flipped
chunk. TLS and loopback are trusted. The README's trial vault now gives a SHA-256, so that its peers still read a third each.

**Cost.** Twice the bill for such files: 1.41 shares for 0.70 among four peers, in the trial of the design. `mete plan` prints
both prices. Damage that every read sees alike is still found only by a sum.

**Second fix.** A URL on loopback was trusted though it was redirected to plain HTTP on another machine. Now a redirect that the listing meets counts, for `get`, `agent`, `plan` and `seal`.
That doubles the bill there too. `TestAReadThatIsRedirectedAwayFromLoopbackIsMadeTwice` fails without it.

**Tried.** Making `always` the default. It stops the flip, and breaks three other promises, so it was taken out.

- Four peers over HTTPS, with `--max-reads 300` for 800 chunks, finish today. None did: each used up its ceiling, and waited.
- In 2 fleets of 6 under random faults, a chunk was asked for again long after it had been served, which paid-once forbids.
- Among 800 the quorum rule's quiet night rose from 20 shares to 40, and the direct rule read everything twice. Under the crash rule it is 1.3 for 0.6.

**Left.** `TestABitThatFlipsInATrustedReadOfAFileWithNoSumIsNoticed` is expected to fail. In each case only a second read of every chunk could show the flip, by the argument above.

- *HTTPS, or loopback.* The peer gets the very bytes that the server at the other end sent. So the damage was done in that server or behind it, and no answer says what is behind it.
  A default cannot pick out such servers. It would have to distrust all, which is the attempt above, and would still miss damage that the server keeps.
- *A redirect away from loopback that no listing meets,* as one that begins in mid-sync. The price of the job is set by then.
- *`--read-twice never`* is the operator's word.
- *A read that 0790001 saved.* To check it is to read a saved chunk again, which the fourth promise forbids.

**Test.** `TestAFlippedBitInAFileWithNoSumReachesNobody`; 0790001, made to ignore the flag, says done with a wrong copy.
`TestOnlyPlainHTTPFromAnotherMachineIsExposed` has the default.
