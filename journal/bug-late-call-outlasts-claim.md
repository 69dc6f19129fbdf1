# On a shared disk, a call that is under way can outlast its claim (open)

**Found by** a model, while it mended [the rest of this](bug-lapsed-machine-acts-on.md). It shows in tests, and was not tried on the real program.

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

**Why the next holder cannot always.** It cannot reach another machine's processes or terminal. An open file can only be abandoned, so with no
room for a copy it must lose saved chunks, stop, or keep the file. A dead machine looks just like a stalled one, and is far more common, so it keeps the file.

**Weighed, and not built.** The other rows could be fenced if no name or folder were ever used by two holders. That is another format for the
state folder, which earlier releases could not read, and it does not reach `current` or the versions' own names.

**Tests.** `TestALateWriteMissesAFileThatThereIsNoRoomToCopy` and `TestALateRemovalCostsTheNextHolderNothing` are expected to fail.
