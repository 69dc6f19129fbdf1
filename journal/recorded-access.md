# Access follows from records

**Problem.** Each copy handed its access on to the next, and mete had to tell its own `chmod` from the source's and the operator's. It used change
times, birth times and fingerprints, in five files of `store` and one of `agent`. Ten of 14 regressions in the output were about modes, rollbacks or
the history of versions. A `chmod` lived only in the inode, so it was lost with its version, and could not be stated at all if it changed no bit.

**The rule.** Access is the source's mode, narrowing the overrides, laid over what the folder handed down. `grant.due` is that function, and
publishing, repairs, rollbacks and edits of the file all call it. Whatever differs from the copy's table of grants becomes an override.

## Where the plan did not survive

| Plan | What was wrong | Built instead |
|---|---|---|
| Access is a pure function of the parent's access | A default list or a setgid bit on a folder would reach the files that are there already, and a run under another umask would open old files. `TestAccessListsAreHandedOn` forbids the first | Each name's *base* is recorded when it first appears |
| Compare with the receipt | Several goroutines rewrite the receipt, and an agent's watcher would be one more. A lost update there can delete a user's file | A table of its own, `granted`. The receipt's format is unchanged |
| Consult no timestamp | Two tests of promised behaviour need one, both for the top alone: a `chmod` that changes no bit must stand, and shutting a bad version just after a rollback must not shut the good one | Those two uses stay. The birth times, the ordering of two versions' changes and the allowance for pruning are gone |
| Record every `chmod` | One that changes no bit [leaves the same inode as a backup does](bugs/idle-chmod-goes-unseen.md) | The operator writes the line |
| The change removes 600 lines | A text format, access lists as text, and folding a recursive command into a rule are all new | Its first commit adds 1,539 lines outside tests. The gain is one rule and a record that the operator can read |

## Choices

- **A rule for a tree also holds for later files,** so a wrong guess could open them. One is written only if the folder and everything below it
  changed alike, or if at least 16 entries did. Exceptions are allowed, one in 16, only for a rule that opens nothing. A majority vote was rejected on paper:
  closing 60 of 100 files would have closed every later one.
- **A missing or empty file is lost, and is not a wish.** An editor empties a file while it saves.
- **Only the version in use speaks.** The first form trusted every copy that a job repaired. A pinned agent checks the rejected version at each start, so
  shutting that one closed all the others (`TestShuttingARejectedVersionClosesNoOther`).
- **Other versions are closed, but never opened.** The operator may open a copy because the new release has withdrawn something.
- **A shared inode is never narrowed for the source's sake.** Before, a new version narrowed the last one through their link, which then needed a chain of fingerprints.
  Now it gets its own copy. Only the write bits go in place, and the last version's table says so first.
- **An unchanged file costs one `stat` at a publish,** as before. The first form read each access list too, and failed the test that counts looks (8 for 6).
  A list stays with its inode, so it can be recorded later, before the file changes.
- **Old state needs no importer of its own.** A copy with no table is treated as one whose table is lost, with the receipt's `Withheld` bits added back.

## Found after the first form

| Find | Cause | Test |
|---|---|---|
| `** mode=700` made an older release's files executable, in a trial with real processes | That release had not recorded the source's modes, so nothing narrowed the rule. The file's own mode now stands in | `TestARuleOpensNoVersionWithoutGrantsBeyondItsSource` |
| A rollback left a hook's index open | The table has only the dataset's names, and the old code had walked the disk | `TestARollbackClosesAHooksFileWhereTheOperatorHad` |
| An unseen `chmod 644` overturned a line that was written after it | Nothing tells which came first, so the closing now wins | A row of `TestDamagedRecordsOfAccessOpenNothing` |

## Cost

`get` from a path, 100,000 small files, three cores of a busy machine, one run each, so only the order of size counts. Processor seconds, before and after:
a first copy 27.0 and 26.8; a rerun 6.1 and 8.0; one changed file 14.9 and 14.1; the same after `chmod -R` 15.4 and 19.3. That `chmod -R` became one line. The table took 1.2 MB.
A rerun costs more because it now reads every file's access list.

## For whoever replaces the staging folder

`planAccess`, `apply` and `commit` need only a tree on the stage, and the lock of the overrides around all three. A staged file that is the last copy's own inode
keeps its grant. A *new* name takes its base from the staged inode, so a reused staging folder must not offer an old inode under a name that the last copy lacks
unless its access is that of a new file.

## Kept versions after an upgrade

A model tester ran `chmod` under release a45b5564 and then upgraded. The rules were imported, but the agent's other versions stayed open, because they had
no grants and the agent passed over every entry with none. Such an entry is now narrowed from the access that it has, as a hook's file is, and stays
unrecorded. The test is `TestARuleClosesAKeptVersionThatHasNoGrants`.

## The rules in detail

[Permissions](../docs/permissions.md) gives the rules. Each copy has a table of *grants*, `granted` in its state
folder. For each name it has what the umask and the folder handed down, the source's last mode, and the
access that mete left. Whatever differs from that table becomes a line in `overrides`.

- mete saves the overrides first, then changes the disk, and saves the table last. While a move is under way,
  `granting` says that a read-only folder may have been made writable for it, so a kill leaves it read-only in the end.
- If `overrides` is missing or empty, mete works it out again from the copy. If the table is lost, or the copy is from
  a release that kept none, whatever is narrower than a new file becomes a line. The bits that the receipt of
  release a45b5564 puts down to the source are left out.
- A change can open something only if you make it in the version in use. In a version that `current` is just coming to,
  and in a backup that `current` leads to, only closings count. A file that has been replaced, as from a backup,
  overturns no line.
- If the source stops giving modes, the last that it gave still hold.
- If mete may not give a file its group, the group that the file gets instead has no access.
- Change times decide two things, both about the top of a copy. A top that the source has closed opens with the source only if nothing
  has touched it, since that may have been a `chmod` that changed no bit. A hook that adds a file to the folder counts as
  touching it. And if you shut the top of a version after you have turned `current` from it, the other versions stay open.
- A file that versions have shared by a hard link stays read-only in later versions, until you make it writable.
- SELinux labels, other extended attributes, and the access lists of NFSv4 and macOS are not carried
  over.
- A hard link of your own to a file in the copy, as `cp -al` makes, keeps its mode. If the next copy
  needs another mode, owner, group or access list for that file, it gets its own inode.
- Root, or an owner who makes the file writable, can still write through a hard link to every
  version that shares the file.
