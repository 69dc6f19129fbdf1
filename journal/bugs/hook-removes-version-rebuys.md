# A hook that removed its version and failed had it bought without end

**Showed.** With the hook `rm -r "$1"; false`, 100 chunks cost 400 in 22 s, and more at doubling waits.

**Found by.** A tester of the agent.

**Cause.** A version that is fetched anew gives a failed hook another try.

**Fix.** Not if it has vanished twice while the hook was at work in it. The data then stays, and the log says that the hook is not run again.

**Cost.** Such a hook still costs three copies of each version, and two more at each restart. Its first removal cannot be told from somebody else's, after which a sound hook has to run.

**Later.** A job that the hook leaves behind can remove the version after the hook has failed, as with `(sleep 1; rm -r "$1") & false`. So every removal after a failure counts, whoever made it.
A hook that succeeds is due again if its own files go with the version, so there the third removal ends it (`TestAHookThatSucceedsAndWhoseJobRemovesItsVersionIsNotRunWithoutEnd`).
An operator who deletes one version three times must restart the agent to get the hook's files back.

**Test.** `TestAHookThatRemovesItsVersionAndFailsIsNotRunWithoutEnd` and `TestAHookWhoseJobRemovesItsVersionLaterIsNotRunWithoutEnd` fail without the fix.
