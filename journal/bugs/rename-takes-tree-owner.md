# A renamed file goes to the owner that a rule for its tree names

**Shows.** The overrides have `** owner=nobody` and `t owner=root mode=600`. A release renames `t` to `u`. The file keeps mode 600, but now belongs to `nobody`, who can read it.

**Found by** a model, while it made [an earlier fix](rename-opens-closed-file.md).

**Cause.** What a rename may not open is kept as a ceiling in the file's grant (store/renamed.go). A ceiling limits the mode and the ACL that a tree's rule gives, but not the owner (`Rules.Apply` in overrides/rules.go).

**Why it is open.** Files that were made under a default ACL have the same kind of ceiling, and must take the tree's owner. To tell the two apart, the table of grants needs a new field. That was not built.

**Test.** `TestARenameGivesAClosedFileToNoOtherOwner` is expected to fail. Only root can run it.
