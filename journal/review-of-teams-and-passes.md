# Review of teams, passes and hashed parts

2027-01-05. An independent attack on the changes since 0790001, by one who wrote none of them. **It mended five faults, and a sixth that
one of those mends made,** each with a test that fails without the mend. A seventh is [not mended](#not-mended). The argument for teams stands.

## What was wrong

| Promise | Fault | How it was found | Mend |
|---|---|---|---|
| exact-copy | A page of the seal is learnt 4,096 roots at a time, and `Complete` did not wait for the rest. A peer that had read all the pieces itself could publish a bad read unchecked | Reading | `Complete` waits |
| exact-copy | A checksum is computed from the disk, and a match made the *recorded* roots sure. If true bytes came to lie under a forgery's root, the forgery became the truth. This one is older | One simulated night in 6,024: rot flipped back the very bit that a liar had flipped. A program that writes the true file would do it too | `depot` keeps a quick hash of each provisional piece, and the checksum fails to read one that has changed |
| finishes | Recovered pieces were hashed only when nobody had asked for a read-back. Each member may have one complaint outstanding, so a few liars kept a restarted peer from ever finishing | Reading | One of the four loads is theirs |
| finishes | Each request for a rotten piece made its running read-back void. Liars that asked without a pause kept the piece from being dropped, and so from being repaired | Reading | A load that is doubted meanwhile may still find rot |
| read-bound | The passes' gate counted only files that had failed. The ceiling supposes that what a peer lacks only shrinks, but small files that failed one by one each opened over f ranks: 2,520 reads under a ceiling of 2,078 | Reading | It counts every file that has yet to match |
| finishes | That mend made the passes wait for the first gate, which already waited for the passes when a piece was lost after a match | 8 standstills in 20,000 planted states; none before the mend | A file that loses a piece must match again. Then none in 100,000 |

The last costs one more hash of the file, from the lost piece on, after a repair under the checksum rule. It also removed a special case.
I had guessed that the standstill was too rare to matter, and left it for 25 minutes. A search of sixty lines found it in ten seconds.

Three of the five came with work that was put off or sliced to keep steps short. The simulator's nights are too small to reach a slice,
so I also ran 8,574 nights with slices of 3, 5 and about 12 pieces. Those came after the mend, and found nothing more.

`TestTheLiarsTakePart` had also begun to fail: nobody convicted its forger. Each peer lost its link to it before the first comparison,
and without that link there is no proof. A forgery that is served gets its sender banned; now it does not if the sender has signed it. It then counts as
damaged bytes do. The test is unchanged, and passed ten times in ten.

## Not mended

- **The ceiling can be passed on a second night under a seal.** A piece is not missing until its page has come, as last night's copy may have it.
  So a scheduler that hands one peer the pages one by one has the gate judge each page alone. With 48 peers and 1,536 pieces a greedy one forced
  140 reads with 2 pages, 201 with 8, and 305 with 32, where the ceiling was 284 and a first night's was 104. A table has that many pages only if pieces
  are small. It was found last. Having `deepest` count every piece that is absent should mend it; that is untried.
- A visitor may complain of one piece after another without a pause. From reading only: enough liars could so keep the queue of read-backs long, and
  `gossip` opens no piece while it is. That would cost time, and leave disputes to the backstop.

## The risk

I worked out the union bound again in whole numbers, from nothing but `Need`: teams times the chance that one is all liars,
plus lanes times the chance that a longer prefix is the first to reach its threshold. That was for 20,998 tables: 3 to 130 peers
and five larger fleets, risks from 0.9 to 10⁻³⁰, one piece, fewer pieces than peers, and mixed trees.
The worst came to 0.9996 of its risk. For 800 peers and 300 liars it is 9.988·10⁻¹⁰, with teams of 25.

For every fleet of up to 70 and every size of team, each order is a permutation, and there are exactly as many heads as teams.
On the real ledger, at a risk of 0.1, liars that voted on every piece and gave themselves up one by one won 0.058 to 0.097 of
4,000 jobs, in each of seven fleets of 7 to 100. So the bound is kept, and is not slack.

## What held

- **Simulated nights of new kinds:** trees of up to 31 small files, slow hashes, parts that end within a chunk, teams in small fleets, and late
  rot on most disks. Besides the fault above, there were two kinds of complaint. With liars, a wrong hash of a part can leave peers
  waiting, as [checksums.md](../docs/checksums.md#uploads-in-parts) says. And four times the checker found rot at the output after a power cut
  in mid-repair. In the two whose bytes I compared, it was the injected rot, carried into a repaired file's new inode, which the checker does not follow.
- **Real processes on MinIO:** 43 fleets of 8, for two nights each, on uploads in even, odd and uneven parts of 5 to 12 MiB. They had kills,
  pauses, rot, liars, and a change of rule in mid-sync; seven also had rot after `done`. There was no wrong byte, and no peer took over 166 MiB.
  Nothing saved was read again; that was checked on the nights with one rule, for peers without rot.
- **The audit:** 60 fleets at 32f2654, 100 at 40cc490, and 50 at 6d04e2a, after the last mend. They had 4 to 32 peers, under all five rules, and kept every promise.
  It saw none of the faults above: its datasets are single small files.

Not run: the audit's five fleets of 800, real processes under the race detector, and power cuts on real machines.

## Were tests weakened?

I read every change to a test, a checker or a scenario since 0790001.

| Change | Verdict |
|---|---|
| The simulator's bound on a quorum's credit went from 1.25 times the mean to 1.25 times the worst; and a lost piece was excused at the passes' gate | **Looser,** by 7 to 10%. Now the larger of the old bound and what the code allows, and the excuse is gone |
| `TestFalseReportsRunOut` got a harder night in place of its own | Both run now |
| `TestWhichRuleHashedPartsAllow`, which is new, went from the plan's exact bill to a tenth over, after failing on a starved machine | **Looser,** and left so. It stages no fault. Its wait for the peers to exit went too |
| `TestTheLevelRises...` became `TestPassesDouble...` | A little looser: it follows three doublings, not four, and no longer checks that each was read before the next |
| `TestTheLevelIsFor...` became `TestPassesAreFor...`; `TestCreditRisesOnce...` and `TestKeptHeads...` went | As strict, for what still exists. Passes no longer wait for the disk to be read back, by design |
| Two tests of the door raise the new `burst` | As strict: the same calls and assertions, and the attacker gains too. Without it the first passes, and the second would wait 4 s for each of 250 calls |
| `TestLongPiecesGoInSlices` takes a swarm's pieces in any order | Right for the new workers. Visits are still held to their order |
| `TestJunkThatCameFirst...` went with the old short roots | `brief_test.go` is for the new ones |
| `TestGuestsShare...` is given the room, not the uplink | As strict of the host. The fraction has moved out of its sight |
| The lab lets a peer with a sick disk give up, and the simulator excuses one | A new kind of fault. No older night has it |
| `TestABadNight...`, `TestHostileRecipes`, the ceiling's and the rig's checks | Stricter, or the same |
