# An agent went on under a seed that the operator had replaced

**Showed.** The vault went down while 64 agents were at work. Their seed grew old, and the operator handed out a new one. Only then did 20 readers of one piece turn liar.
When the vault was back, all 44 honest agents finished under the old seed, warned of nothing, and switched to the forgery.

**Found by.** A tester of [replaced-seed-passes-for-fresh](replaced-seed-passes-for-fresh.md).

**Cause.** A job was stopped only when the next began. That takes two listings, and `--settle` between them.

**Fix.** An unfinished job that needs a fresh seed stops within `--every` of its seed's replacement. It goes on if that seed is put back, but not while the seed file is empty or missing.

**Cost.** Such a job rests until the next begins, and the agent reads the operator's files once more in each `--every`.
So a seed that is replaced more often than `--settle` keeps it resting for as long as that lasts, and the agent says that the vault keeps changing. With a new seed every 2 s and a `--settle` of 3 s,
none of 16 agents had finished after 30 s, where all had in 7. Hand out one seed a night.

**Left.** What liars settle before it stops is kept. That is [liars-move-in-mid-night](liars-move-in-mid-night.md).

**Test.** `TestAnAgentStopsAJobWhoseSeedIsReplacedDuringAnOutage`. An empty seed file at first let the job go on (found by a tester of the fix): `TestAnEmptySeedFileDoesNotPutAWithdrawnSeedBack`.
