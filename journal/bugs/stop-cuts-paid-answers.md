# A stop threw away answers that the vault had billed

**Showed.** An agent that met a new release paid for 1,048 and 1,240 chunks of an unchanged file of 1,000. Its `cost` line left those out too. That may be why a check of the promises once found `cost` below the meter; that case was not kept.

**Found by.** `TestRolloverKeepsWhatWasSaved`, on a busy machine. Since reads are counted before they are made, the first `saved` comes while answers are still on their way.

**Cause.** The end of a run cancelled every request at once.

**Fix.** No request begins after the end, but those that are out get half a second more, and what they bring is saved.

**Cost.** A stop takes up to half a second longer if the vault is slow. An answer that takes longer still is cut off, and is missing from `cost`, though not from `reads`.

**Test.** `TestAStopKeepsAndCountsTheAnswersThatAreOnTheirWay`.
