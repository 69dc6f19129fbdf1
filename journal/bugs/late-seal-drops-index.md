# After a late seal, `current` lost the index that the hook had built

**Showed.** The agent switched to a second folder of the same data. The hook was rightly not run again, so its index stayed behind in the
first. A new roster did the same.

**Found by.** An outside test of 0790001.

**Cause.** Each job has a folder of its own, but the record of the hook went by the data alone.

**Fix.** The record names the folder in which the hook ran, and what it held beside the dataset when the hook succeeded. Before a switch to
the same data, all that it holds beside the dataset by then (for a single file, `$1.fai` and the like) is linked into the new one, with its
owners and modes. If the hook is still running, that happens when it has succeeded. If the files cannot be linked, or have all been deleted,
the hook runs again, in a folder with none of them.

**Cost.** One walk of the dataset's folders after each run of the hook. A job that a hook left running is handed on only as far as it has
got.

**Test.** `TestTheHooksFilesFollowTheDataToANewFolder` and `TestAHookThatOutlastsItsFolderHandsOnWhatItFinished` fail on 0790001 for want of
the index, and so does `TestTheHookRunsAgainIfItsFilesWereDeleted`.

**Tried.** Linking from `current` at the switch, and passing over what could not be linked. A tester of the operator's tools showed that
this handed on a half-built index, lost a read-only one, and gave a private folder to root's group. Then recording only the folder: the same
tester emptied it, and the index was never built again. Then linking only the names on record, and nothing for a single file: that tester
lost two more indexes (`TestWhatAHookMakesAfterItHasReturnedIsHandedOn`, `TestTheHooksFilesBesideASingleFileFollowIt`). Last, a tester of
these fixes found that links which failed half-way were left behind (`TestAHandOnThatFailsLeavesACleanFolder`).
