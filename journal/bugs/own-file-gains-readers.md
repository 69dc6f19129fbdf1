# A switch gave the node's own files to new readers

**Showed.** There were three cases:

- After a `chown -R` or `setfacl -R` of `current`, a private file of `--local` or `--prepare` went to that user at the next switch.
- The dataset was one file, and the operator had closed the index beside it. The next version's index was open to all.
- The operator closed a folder of the node's own while a release with a folder of that name was waiting. The local files went into the release's open folder.

**Found by.** A model tester.

**Cause.** A switch limited only the mode of such a file by what it had, and took its owner, group and ACL from the overrides. It looked only inside the output.
A release's folder was compared with the node's own only when the version was staged.

**Fix.** What the overrides give is narrowed to the access that the file has. Their owner gets it only if that user could read it and would otherwise be shut out, or already owns its namesake in the last version.
At first the second case was missing, as a model tester found: an index that was open to all went back to root, and a later `chmod -R go-rwx` shut its owner out for good (`TestAnOpenIndexKeepsTheOwnerThatItWasGiven`).
The same holds for what lies beside a single file. The folder is compared again at the switch.
No rule records a `chown` of an index beside a single file, so at first the next one was closed to its group too. If it is made open to all, an agent that is root now gives it the owner and group of its closed namesake
(`TestWhatLiesBesideASingleFileKeepsItsGroupAndOwner`). Any other agent closes it, and its `--prepare` must give it the group.

**Cost.** A rule such as `** group=lab` no longer opens an index that `--prepare` has made with mode 640 for another group. The command must give it the group itself.

**Test.** `TestTheNodesOwnFileGainsNoReaderAtASwitch`, `TestWhatLiesBesideASingleFileStaysClosed` and `TestAReleasesFolderStaysAsClosedAsTheNodesOwnOfThatName`.
