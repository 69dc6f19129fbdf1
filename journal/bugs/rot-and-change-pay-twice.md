# A file that has rotted and changed is paid for twice under its first hash

**Showed.** Four finished copies each had a damaged byte. The file changed, kept its strong ETag, and got its first hash. Where peers may lie they bought 1,605 chunks, not 831. Under the crash rule, killed half way, they bought 400 saved chunks again. Every copy was exact.

**Found by.** A tester of the fix for [rot-and-first-hash-rebuy](rot-and-first-hash-rebuy.md), which brought it.

**Cause.** The old pieces are now kept until the mended file has failed the hash. The new one then comes as after any mismatch: by quorums, or by a second try, which a restart begins anew.

**Tried.** To note that a file was taken on that guess, and when it fails the hash, to start again without it. Four peers, 800 chunks, three runs of each case:

| Case | Chunks bought today | With the attempt |
|---|--:|--:|
| Crash rule, killed half way | 1,212 to 1,245 | 1,210 to 1,238 |
| Crash rule, one copy rotten | 806 to 848 | 806 to 1,184 |
| Peers may lie, all copies rotten | 1,607 to 1,613 | 865 to 872 |

Under the crash rule it saved nothing, and could cost more: a peer that has yet to see the hash fail still offers the old pieces, so one that has let go of them can get them back.
Where peers may lie it helped. But there, by argument, one liar who forges the rotten piece would make a peer throw away a file that has only rotted. That is the older bug at a liar's will, so it was taken out.

To record which pieces a second try has made sure, and keep those after a restart. The killed fleet then bought 861 to 995 chunks. But those may be the very pieces that are damaged. A fleet was stopped in its second try, and
the way from the vault was mended. Today its next run finishes. With the attempt no peer did, 3 times of 3, and it took one run more. That trades reads for a night, so it was taken out too.

**Left.** Until the rotten piece has been fetched, the hash cannot tell this file from one that has only rotted. To drop both is the older bug, which needs only rot, and no vault that breaks its word; so the fix stays.

**Test.** `TestAFileThatHasRottedAndChangedUnderItsETagIsBoughtOnce` is expected to fail.

A1 allows a new hash under an old ETag, so this is listed as an open issue.
