# An edit that kept a file's size and mtime was destroyed as rot

**Showed.** A rerun, or the next version, removed the edited file and said nothing: in 6 cases of 6, for `get` and `agent`.

**Cause.** The receipt vouched for a file by its inode, size and mtime.

**Options.**
- Add the change time to the stamp. Every link, rename and `chmod` moves it, mete's own included, so sound files would be set aside.
- Hash every file before it is removed. That reads the old copy each night, and sets all rot aside.
- Withdraw the receipt's word by default, and give it back after a hash. A full disk could then not prune a version after a `chmod`, as the receipt could not be written.
- **Chosen:** where only the change time has moved, hash the file, and withdraw the word if the bytes differ. A file with a second name that will last is not read, as its removal destroys nothing.
  The store follows its own links and renames in the receipt, so an ordinary night hashes nothing more.

**Cost.** A new format of receipt. Older ones have no change time, so their files are hashed once before they go.

**Left.**
- Rot after a user's `chmod` or link is set aside, as nothing tells it from an edit. So may be rot in an agent's older version that shares its files.
- With no room for a copy, a damaged file whose mode has also changed is repaired in place, since the `chmod` explains the change time. An edit as well would be lost.
- An edit in the moment between mete's own rename or unlink and its next `stat` passes for that operation.

**Test.** `TestAnEditThatKeepsSizeAndMtimeIsSetAside` fails without the fix. `TestTheStoresOwnLinksAndRenamesPutNoFileInDoubt`, `TestAChmodOrALinkIsNotTakenForAnEdit` and
`TestAFileThatMayHaveBeenEditedIsNotRepairedInPlace` hold its edges.
