# Three rules for modes and rollbacks

**Problem.** Each find about permissions had got its own mend. Five places closed one version like another, in three different ways,
and three more had a standing copy follow the source. Each pass of the testers found a path between them.

**The rules.**

1. *Whenever `current` moves, and whoever moves it, the version that it comes to is closed wherever the operator had closed the last.*
   See `closeAsLast` and `store.Closing`. This replaced `catchUp`, `endRollback`, `closeAsRejected`, `Policy.Rejected`, the case in which the vault
   follows a rollback, and the note's own intersection.
2. *A standing copy follows the source's mode in one way,* whether the job or the policy has that mode: `standing.refit`. The same test,
   `misfit`, says whether a kept version will do for a new job. This replaced `refitTop`, `refitFolders`, `noteWithheld` and a loop in `refit`.
   Every chmod of mete's on a standing copy now goes through `standing.set`, which keeps the receipt in step.
3. *A rejected release is described when it is chosen,* from the job and the listing, and not later from a record that may be deleted: `likeness`.

**Choices.**

- A rollback now closes the older version within five seconds. Before, it stayed open until the next release.
- Two versions may differ in group or access list. To intersect them, as before, would lock the new group out of the version in use at
  a rollback. So the users are those of the last version if that was changed later, and otherwise the two are intersected. That also hands on a `chown`.
- A folder's mode that is no part of the job does not end a rollback. A folder that cannot be asked counts as closed, so one error would bring back the bad release.

**What the first form got wrong.** A model tester found these within half an hour. The first four have rows in
`TestARollbackClosesNoMoreAndNoLessThanTheOperatorDid`, and the last has `TestAPruneIsNotTakenForAChangeOfGroup`.

| Find | Cause | Fix |
|---|---|---|
| rollback-closes-good-version | A hook's file made the source's closing of the top pass for the operator's | That doubt keeps a thing closed, but closes nothing that is open |
| rollback-changes-users-links | The `chmod` went through a user's hard link | Such a file first gets an inode of its own |
| second-rollback-reopens-file | The version in between lacked the file | The rejected version is the model for such names |
| closing-bad-version-closes-good | The operator shut the bad version just after the turn | If its top has had a `chmod` since, the note stands for that |
| rollback-locks-out-both-groups | A prune moved a file's change time, so it seemed to have been changed later | A time before the last prune does not count |

The same tester then found that three of those fixes, and the first form, each opened something. Where the disk cannot tell, they now keep it closed.

| Find | Fix | Test |
|---|---|---|
| shutting-bad-version-reopens-secret | A late `chmod` is excused only on the top, which has a note | A row of the same |
| added-file-hides-operators-chmod | The note remembers a `chmod` of the top that the agent has seen | A row of the same |
| rollback-makes-files-writable | A read-only file is never presumed to have been shared | `TestAWriteProtectionOutlastsARollback` |
| rollback-drops-later-denial | An entry with an access list of its own is intersected | `TestTakingOtherUsersKeepsADenial` |

**Cost.** Each switch looks at every name once more, in both versions.
