# A folder that was moved while the hook ran kept half an index, on record as a success

**Showed.** The operator copied the folder and turned the link to it while the hook wrote. The hook finished in the old place, and never ran in the new one.

**Found by.** A tester of the agent, as a way round [moved-link-dangles-current](moved-link-dangles-current.md).

**Cause.** Success was recorded wherever the path led by then.

**Fix.** If it leads elsewhere than when the hook began, nothing is recorded. So the hook runs again once the agent has followed.

**Cost.** One more run of the hook, which finds what the first had begun, as after a kill.

**Test.** `TestAHookRunsAgainIfItsFolderWasMovedMeanwhile` fails without the fix.
