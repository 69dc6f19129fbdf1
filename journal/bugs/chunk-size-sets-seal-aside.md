# A mistyped --chunk-size set a fresh seal aside, and a blend of two versions was called done

**Showed.** A file changed and kept its ETag, and the publisher sealed it anew. A peer was stopped in mid-sync, and run with twice the chunk size. Within a moment it said done, with a file that was part new and part old.

**Found by.** The outside check of the promises.

**Cause.** The seal's pieces were not whole chunks of that size, so the run went on as if there were no seal, with only a warning. It then had only the ETag to go by, and took the rest of the file from last night's copy.

**Fix.** Such a seal is refused, as is any that the copy cannot do without. The error names both ways on. At first it was refused even where every file had a hash, which shows a change as well; a tester found that.

**Cost.** A fleet whose chunk size has never suited its seal now stops, until that is mended or it has `--skip-unfit-seal`.

**Left.** With that flag, or a `--rule` that uses no seal, it is [kept-etag-hides-change](kept-etag-hides-change.md).

**Test.** `TestAnotherChunkSizeIsNoLeaveToGoWithoutTheSeal` and `TestHashesAreLeaveToGoWithoutASealOfAnotherChunkSize` fail without the fix.
