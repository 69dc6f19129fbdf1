# An agent whose folder was reached through a link took its copy for damaged

**Showed.** With `/data -> /mnt/disk` and `--out /data/ref`, the agent repaired an exact copy again and again, and `mete status --wait` never succeeded. e4c7020e did not do that.

**Found by.** A model tester.

**Cause.** `disk.OS` follows no link, and reports one on the way as a missing folder. The look at a version's entries gave it the path as the operator had typed it.

**Fix.** The look uses the path without the operator's links. To find the rest of the kind, the nightly tests were run beneath a link, with a build that logged each such call. That found three more:
the watch on the overrides never saw their text, an output's kept lists seemed absent, and a hold on a repaired single file was not seen. Five further calls were mended by reading.

**Test.** `TestAnAgentsFolderMayBeReachedThroughALink` fails without the fix. It covers only the look at the entries.
