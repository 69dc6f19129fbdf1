# A backup that was taken during a publish dropped that release

**Found by** a model tester.

**How it showed.** The manual's backup ran while a `publish` was uploading. The publish finished, and later the backup was copied back over the repository.
The next `publish` was not refused. It deleted the later list, and the finished release was unfinished again.

**Cause.** A list that is one ahead of the pointer's may be a killed command's, so it is passed over. The list that finishes a publish was only one ahead of the list that entered it,
and so was that of a `--forget`. The store was then just as if the command had been killed before it wrote the pointer.

**Fix.** No reader can tell those two states apart, so a finished command no longer leaves that state. `publish` and `--forget` end by writing the same list under the next number,
unless another command has written one meanwhile. Any pointer that lacks their effect is then at least two behind, and is refused. The format has not changed.

**Weighed.** To skip a number would have made a killed command look like a restored pointer. To take up a list that is one ahead would have given effect to a command that had failed.

**Cost.** Each `publish` and `--forget` writes one more list and pointer, and deletes one more list. A command that is killed before that last write has not reported success, and a rerun makes the write.
If the write fails, the command warns and still succeeds, since its change stands.

**Test.** `TestAPointerFromJustBeforeACommandTookEffectIsRefused` in internal/publish. The search of every order of two commands makes the new calls
straight after a command's last other call, to keep its size. The random orders, and the tests that stop a command at each call, separate them.
