# Beginning a job afresh after a failed checksum (undone)

This was built in 2b2c2452, and undone before any release. The last section says why.

**The problem.** Among liars, a quorum's verdict was final. A fleet that had failed a checksum through [a shared stale cache](bugs/purged-cache-still-fails-fleet.md), or because [the list came before the data](bugs/early-checksums-stick.md), failed in every later run.
Three earlier attempts kept the old signatures in play, or changed the job's name, and each stranded somebody.

**Decision.** Where every file has a trusted checksum, signatures only add speed. So a run that follows such a failure does without them: it holds its saved bytes as provisional, and counts vouches alone, which last for one run.
Nothing needs agreeing, and the wire is unchanged.

| Option | Result |
|---|---|
| Sign the number of the try | Argued. It needs a view change: a certificate that the last try has ended, a way for stragglers and new followers to learn the number, and a restart of the job. Without the certificate a member can move on alone |
| A second try within the run, as under the crash rule | Argued. It doubles the price of a hash that is simply wrong, and a vouch would have to say which try it is of |
| Begin afresh, and read to a full quorum each time | Argued. An agent under a wrong hash would pay the first run's price, 11.4 copies among 24 members, at every retry |
| Restore a piece's old root on one fresh vote, if its file shows no change | Built. In 2 of 580 drawn fleets, a straggler's old vote failed sound members once more |
| **The same on two votes** | A rerun under a wrong hash costs 2.3 copies |

**Wrong steps.** At first saved bytes gave way to any living root, and the model checker had one liar replace a saved piece. They now need an own read or a quorum.
Exposures were at first forgotten too, which let a liar cause a read in each run. And a refuted job's journal is archived, which lost the record of the failure; the importer now carries it over.

**Results.** In 580 drawn fleets of 3 to 7 members, one member or follower had missed the failure. None hung. In 18 that node failed once on the old claims, and finished in its next run.

**Costs.** A rerun under a wrong hash read nothing, and now reads the failed file about twice; a liar that dissents can raise that to the first run's price. `--max-reads` still caps the sum of all runs.
Such a rerun fails after 30 s or more, and not at once. For the rest of that job votes travel by the backstop, and no liar is convicted. If more than ℓ members of the failed run are still serving, their vouches fail the rerun too, so the error says to stop the whole fleet.

**Why it was undone.** A model tester broke it in three ways, with no liar and default flags.

- The rerun [bought sound, saved files again](bugs/failed-file-rebuys-sound-ones.md): up to 3,494 chunks of a file of 3,000 that had matched.
- An agent under a hash that is simply wrong paid about two copies at every retry, without end, until `--max-reads` was used up. It used to pay nothing.
- [Two stale members failed five sound ones](bugs/two-stale-members-fail-reruns.md), in 5 of 8 fleets.

So it weakened two promises, that saved chunks are bought once and that declared faults stop nobody. The old bug is a failure whose error names a way on, a new `--seed`.

To unsettle only the failed file would mend the first. A bound on the retries would mend the second, but an agent would spend them before anybody purged the cache, and members that count differently would not read together.
ℓ + 1 votes would mend the third, at a higher price for each retry. None of the three was built.
