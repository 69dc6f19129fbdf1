# A short outage of the disk cost what was saved

**Showed.** A disk that failed for half a second during the last pass cost 143,168 of 200,000 saved chunks, and the run ended with status 0.

**Found by.** A reviewer of the first form of the last pass.

**Cause.** Any failed read of a piece counted as its loss: in the pass, in the scrub, and in a restart's look at what was saved. 0790001 had
the last two.

**Fix.** The store tells apart a piece that is gone, an I/O error, and any other error. After an I/O error the node waits a second. It gives
the piece up only if that then fails three more times, and each time another saved piece can be read past the cache. Otherwise the run stops
and drops nothing, or, once done, tries again.

**Cost.** A second for each piece that is really unreadable, four at a time. A copy of which nothing can ever be read is not fetched again
until the operator deletes it, as the error says. An outage of only some files is still taken for damage, at those four pieces a second.

**Test.** `TestAnOutageOfTheDiskDropsNothing` fails in all four cases if errors count as losses, with up to 412,000 bytes bought again of
200,000.
