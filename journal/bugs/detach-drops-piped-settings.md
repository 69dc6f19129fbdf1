# `get --detach` dropped settings that came through a pipe

**Showed.** With `--config /dev/stdin`, each node read everything alone, and a pinned hash went unchecked.

**Found by.** A model tester, on nodes that come and go.

**Cause.** The foreground process emptied the pipe, and the worker then read it as an empty file.

**Fix.** The worker is sent the merged settings through its socket, and reads neither the environment nor the file. See [one path for settings](../one-path-for-settings.md).

**Cost.** None.

**Test.** `TestADetachedGetKeepsSettingsThatCameThroughAPipe`, which fails without the fix.
