# The tests that changed with the last fixes, read by a second model

A model that had written none of these changes read them, and did not run them. The line that it asks for is now in assumption A5.

| Test | Verdict |
|---|---|
| `TestAnHeirTakesOneMembersWordOnlyIfNoneMayLie` | **Weaker by design, justified.** The honest row is kept (4 offers, 1 entry), with a stricter one beside it (1 offer; not hearsay). The old row "may lie, 4 offers: no entry" is reversed: 2 offers now give one entry, which must be marked hearsay, and 1 offer gives none. That is the fix itself. monitoring.md says that two liars can invent a node, and `TestLiarsGainNothingByHandingOnTheirRolls` guards the rest. Gaps: this test has no row in which one member offers twice (the liars' test has), and no row has two liars inventing a node where two may lie. |
| `unjudged` in paid_once_test.go | **Weaker; sound as to safety, but the cost is not listed.** It excuses only a job with no proof, for a chunk read under a seal that no run had saved and that only jobs with hashes have saved since. A save by any other job clears it, and the argument (stale cache plus stale list leave the same records) holds. Two reservations. (1) It is set at every first read under a seal, whether or not the verdict was recorded, so it also excuses a kill between the verdict and `saved`. That is narrow. (2) The chunk WAS called `saved` by the job with hashes and is bought again, which P7 forbids as worded. The marker and the row in known-issues.md are gone, and A5 names only a seal "made with --from"; this covers the vault's seal too. **Add a line to A5**, or it is a known miss that is listed nowhere but the journal. Dropping `lenient` and moving 31101389 to the strict test is stricter, but each seed now plays once where it played up to 40 times. |
| `debris.sh`, `untar.sh` | **Weaker, justified.** They required the agent to finish unaided with default flags. Now that needs `--delete-foreign`, or the operator's deletion and a restart. No sound rule can do the old thing, and agents.md and the limits say so. Sizes and final checks are the same, and the error's text is now checked. Nit: the `rmdir ... || true` in debris.sh also runs in the `--delete-foreign` run, where no operator has emptied anything; put it under `[ -n "$1" ] ||`. Gap: no script shows an unaided recovery on a disk with room for twice the output, nor that the operator's deletion works without a restart. |
| `bystander.sh` | **As strict on its subject** (both notes must survive, and `relieve` deletes only index/table). Weaker on finishing unaided, as above. |
| leftovers_test.go, remade_test.go | **Stricter about loss.** "The same" and "cut sooner" now require the earlier copy to stay. The removed "carried" check is implied by "cut sooner", and the removed marked test by "the same" and twice.sh, unmarked. The grown-file check is new. The other rows are unchanged. |
| list-of-files.patch | **As strict.** Three conversions, `ListOf` twice and `Slice` once, which keep the elements and their order. No assertion is touched. |
