# Three kinds of rename still opened a closed file

**Showed.** Every user could read a closed file under its new name in each of these cases:

- The operator had closed only its folder, with `chmod 700`, and a release renamed the folder.
- A release renamed `table` to `table.old`, and had a new `table`.
- The operator closed `table` while the release that renames it was waiting in a roll-out.

**Found by.** A model tester.

**Cause.** The [earlier fix](copied-rename-opens-closed-file.md) looked only at a file's own access, only at names that the release had withdrawn, and only when a version was staged.

**Fix.** One comparison, in `internal/store/renamed.go`, runs when a version is staged, when the overrides change, and at a switch. A file has moved if the version in use has its bytes under another name,
and the other version no longer has them there. It loses whatever it was denied there, by its own access or by a folder below the top. A rule for a tree cannot give that back, but a `chmod` of the file can.
Bytes are compared by samples, as before.

**Cost.** With no overrides, no file is read. With some, each closed file that the versions do not share is looked at, and is sampled if a more open file has its size.
A file stays closed under its new name if the operator later opens the old one. A small file that by chance takes on the former bytes of a closed one is closed too.

**Test.** `TestARenameOpensNothingAndClosesNothingElse`.
