# Each guard has its own waiver

**The problem.** `--skip-unfit-seal` had come to waive six guards, because each new refusal needed a way on and that flag was at hand.
The manual advised it for every run where a mirror leaves old seals behind. A model tester then unmounted a disk inside the source:
`get` removed three of the copy's four files and exited with 0.

**Options.**

| Option | Result |
|---|---|
| Keep the flag, and warn when it waives a guard other than the seal's | The files are still deleted |
| A new flag for each guard | `get` already has 69 flags, and each later guard would add one |
| Fold every waiver into `--allow`, with aliases for the old flags | Two spellings of seven flags, and `--skip-unfit-seal` cannot be an alias, since what it stood for is the bug |
| `--allow KIND` for the guards that had no flag of their own | Chosen |

Package `doubt` has one row for each kind. A refusal is a `doubt.Refusal`, whose text is made from that row, so a message cannot
name the wrong waiver. There is no `--allow all`: it would waive guards that are added later, which is how the bug arose.

**A wrong guess.** We first put every dropped file under `deletions`. A server that denies all names with a dot denies the seal and
the hidden files together, and so then needed both flags. Losing the hidden files that only the seal named is what
`--skip-unfit-seal` has always promised, so those files are exempt from the check once the seal has been waived.

**Tests.** `TestAFolderWhoseDiskIsAwayIsNotEmptied` gives the old flag, and then every other kind, and requires a refusal each time.
