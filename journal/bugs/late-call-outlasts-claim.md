# On a shared disk, a call that is under way can outlast its claim

**Found by** a model, while it mended [the rest of this](lapsed-machine-acts-on.md). It shows in tests, and was not tried on the real program.

**How it shows.** A machine stalls for over a minute between its last look at its claim and the arrival of one call at the file server.
Another takes over meanwhile.

| The call | What it can do |
|---|---|
| A write to a file that the next holder could not copy, for lack of room or for a bad block | Spoil that file, even after `done` |
| A removal, a rename or a change of mode or time inside the state folder | Cost saved chunks, or fail the run. On NFS it follows its folder, and so can reach a file that has since been published |
| An agent's `chmod` of a version, or its switch of `current` | Close a file, or show a whole version that the next holder did not choose |
| The line that says `done` | Arrive late. It was true when the claim was last looked at |
| A hook that was already running | Run beside the next holder's |

**Why the stalled machine cannot fence it.** A look at the claim and a call are two steps, and a stall can come between any two. A file
system has no call that takes effect only while another file exists. So only the next holder can act, by taking away what the call names.

**Fix.** After a lapse the next holder begins a new *generation* of the state folder. The stage, the logs, the archive and the receipts get names that start with
its number, and each file and folder among them is copied to a new inode, one at a time. A late call by path finds no such name, and one by handle reaches an inode that has none.
`state.Name.In` adds the number, so no other code knows of it. The number is the highest name in the folder `generations`, which cannot rot, and which no late call can set back.
For an agent, every version's state folder is renewed. A file that shares its inode with a finished copy is only renamed, as nothing writes to those.

If a file cannot be copied, for lack of room or for a bad block, the rest are only renamed, so that the state is whole. The run then stops. It tells the operator to
make room, or to remove `lapsed` if the other machine is known to have ended. Before, it kept such a file and went on, since a dead machine is far more common than a stalled one. But that let a clock decide.

**Weighed, and not built.**

- *New inodes under the old names,* as before. That is enough for NFS, whose calls name a folder by its handle. A FUSE file system may send paths.
- *A subfolder for each generation.* Every sync of the state folder, in five packages, would have had to name the subfolder.
- *A new state folder.* The lock, the claims and the hook's lock must stay where other processes look for them.
- *Copying the whole stage before anything is removed.* That is simpler, but needs twice the room of an unfinished copy.

**Cost.** Each path of such a name costs one failed `open`, of `generations`.

**What no holder can stop.** A hook that is running on the stalled machine runs on. A `done` that was true when the claim was last looked at can be printed late.
A late `chmod` gives a version the access that the first agent had chosen. None of these changes a byte of a copy.

**Tests.** `TestALateRemovalCostsTheNextHolderNothing`, `TestAHolderThatCannotCopyAFileStopsAndSaysHowToGoOn`,
`TestAKillOrAPowerCutWhileALapsedMachineIsShutOutLosesNothing` and `TestAMachineThatTakesOverASharedOutputKeepsWhatWasSaved`. The first two show the bug on a45b5564.
