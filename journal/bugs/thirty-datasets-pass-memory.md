# An agent with thirty datasets of 12,000 files passes 256 MiB

**Showed.** It took 305 to 320 MiB. One dataset of the same 360,000 files took 243.

**Found by.** A model tester, at e4c7020e.

**Cause.** This was read from the code, and not profiled. Package turns weighs a sync only by its bytes, so datasets of small files all run at once. A dataset also holds its list of files while it waits for its turn.

**Open.** A turn should cost memory as well as bandwidth.

**Test.** `TestDatasetsOfManySmallFilesTakeTurns` in internal/turns shows the first cause, and is expected to fail.
