# An idle agent did not notice that its source had closed a folder

**Found by** a model tester, on sources. Release dea0d410 never closed such a folder.

**How it showed.** An agent followed a path under `--seal` or `--files-from-checksums`. The publisher ran `chmod 700` on a folder and changed
nothing else. The folder stayed open in the copy until the next release.

**Cause.** Under those flags nothing is listed. The folders' modes were read during a look, but no page covered them, so nothing brought on a look.

**Fix.** Each folder whose mode the source gave has a page of its own, which the agent checks in turn. On a path that is one `stat`. On `mete vault` it takes
no request, as the answers about files carry the modes. A mount that is absent or hangs counts as unchanged.
[Under `--seal`, `mete vault` is still not asked](seal-reopens-closed-folder.md).

**Test.** `TestAnIdleAgentClosesWhatItsSourceHasClosed` in internal/fleettest.
