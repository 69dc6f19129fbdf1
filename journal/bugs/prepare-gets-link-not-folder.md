# The path that --prepare got was a link

**Showed.** Under `--release`, a test that used `find` saw no file, and passed a broken release.

**Found by.** A model tester.

**Cause.** The path was `releases/NAME`, which `find`, `tar` and `du` do not follow.

**Fix.** That path, and `$METE_PREVIOUS`, end in a slash.

**Test.** `TestPrepareGetsPathsThatFindFollows`.
