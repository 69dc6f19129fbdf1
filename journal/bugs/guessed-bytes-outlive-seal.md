# Another file's bytes reached a copy after a guess under the direct rule

**Showed.** `get` said done with 56 chunks of an older file of the same size inside a new one. It took an unfinished sync, an unfinished sealed one, and the withdrawal of that seal.

**Found by.** A model tester, on saved pieces.

**Cause.** [An earlier fix](direct-rule-rebuys-under-seal.md) lets the direct rule guess under a seal. Parts of pieces were kept unjudged, and only those of the seal rule were withheld from a job with no seal.

**Fix.** No later job takes what the direct rule has borrowed under a seal. The record is cleared of that as it is read.

**Cost.** None: the job that the bytes came from still offers them.

**Test.** `TestAGuessOfTheDirectRuleDoesNotOutliveItsSeal`.
