# A host that `fleet init` had dropped got its old key back

**Showed.** A host was taken out of the hosts file, and later enrolled again under its name. Whoever had kept its key was a member once
more.

**Found by.** An outside test of 0790001.

**Cause.** `Init` left the key in `keys/`, and a new peer takes whatever file has its name.

**Fix.** `Init` retires the key as `Remove` does, once the new roster is known to be sound, and says where it went.

**Cost.** A hosts file that was cut short by mistake needs its keys moved back from `retired/`. Keys that earlier releases left behind stay,
as nothing tells them from keys that an operator put there.

**Test.** `TestAHostThatInitDropsDoesNotGetItsKeyBack` fails on 0790001.
