# A release that renumbered files in mid-sync wrote over saved pieces

**Showed.** Six saved shards each moved up by one name. A release with 2 MB of new data cost up to 5.9 MB.

**Found by.** A model tester.

**Cause.** The import took the unfinished file of the same name and size as a guess, and the store wrote the right bytes over it in place.

**Fix.** `Judge.Replaced` says that such a file is another version, so the seal finds its pieces by their roots. A guess that remains, such as a part of a read, is copied and not linked.

**Test.** `TestAnUnfinishedVersionIsNotWrittenOver`, and the rotations in `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve`.
