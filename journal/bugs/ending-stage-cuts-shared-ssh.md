# The end of one run cut another's ssh sessions

**Found by** a model tester, on `mete stage`.

**How it showed.** Under `ControlMaster auto` the second run lost every host.

**Cause.** The first run's ssh was the master, and was ended as stuck.

**Fix.** The default launcher has `-o ControlMaster=no`. It still uses a master that the user has opened,
which logins with a second factor need.

**Test.** `TestTheDefaultLauncherBecomesNoMaster`.
