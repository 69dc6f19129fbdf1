# After a mount died in mid-hook, a lone agent ran no hook again

**Showed.** It logged that another machine's hook might be running. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** The same place with a new device number counted as another machine, unless the machine had restarted.

**Fix.** The same host, mount point and kind of disk are always the same machine.

**Test.** `TestOnlyAnotherMachinesHookIsWaitedFor`.
