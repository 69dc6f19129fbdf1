# A wrong command overwrote the verdict on the seed's age

**Showed.** In a test: a night begins under a fresh seed, and is stopped. A wrong URL is run and stopped. When the right command comes back after `--seed-life`, the peer takes the seed for old, and waits for a fleet that has the data.

**Found by.** A tester of the core, by reading.

**Cause.** The note held one job's verdict.

**Fix.** It has a line for each job, until one is done. An older note is one such line.

**Cost.** Some 75 bytes for each job that is left unfinished.

**Test.** `TestAWrongCommandLeavesTheVerdictOnTheSeedsAge` fails without the fix.
