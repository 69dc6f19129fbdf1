# A selected file of a crowded folder was never held to a listing

**Found by** a model tester, on web servers and folders.

**How it showed.** With `--include`, a file that was overwritten behind nginx's `open_file_cache` was published as a
blend.

**Cause.** The check after each read was skipped since the server listed over 1,000 files. The check before `done` was
skipped since the job had fewer.

**Fix.** Both go by the number that the server lists.

**Test.** `TestASelectedFileOfACrowdedFolderIsRechecked` in internal/source/web.
