# With `current` absent, no local file was carried, and all were deleted

**Showed.** The link was removed while the agent was stopped and a release was waiting.

**Found by.** A model tester, at e4c7020e.

**Cause.** The source of the files was taken from the link.

**Fix.** The source is the version that was last in use, and so is `$METE_PREVIOUS`. Whatever is not carried is set aside.

**Test.** `TestALocalFileOutlivesItsVersion`.
