# The switch replaced a file that `--prepare` had made

**Showed.** After a `chmod -R` on the old version, its file replaced the one that `--prepare` had unpacked with an old time.

**Found by.** A model tester, at e4c7020e.

**Cause.** Both "the node has changed it" and "`--prepare` has written it" were guessed from times.

**Fix.** Each version has [a record of what was carried](../local-files-on-record.md). A file is copied again only over the very copy that was made.

**Test.** `TestAPowerCutAtAnyCallOfASwitchLosesNoLocalFile`.
