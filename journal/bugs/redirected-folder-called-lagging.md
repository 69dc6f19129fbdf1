# A folder on another server was taken for a lagging mirror

**Found by** a model tester, on the fixes for lagging mirrors. Release dea0d410 does not have it.

**How it showed.** A subfolder was redirected, with its HTML index, to a server that lists local times. `get` refused its files as older than listed.

**Cause.** Each file's host was compared with that of the top folder's index.

**Fix.** It is compared with that of its own folder's index. Only folders whose host differs from the top's take memory.

**Test.** `TestAFolderThatIsRedirectedWithItsIndexIsNoMirror` in internal/fleettest.
