# A server that fails queries stalled each sealed `get`

**Showed.** nginx answered every query with 500 or a hang-up. A `get` with a manifest, or of one file, took a minute and a half.

**Found by.** A model tester, at 8665bb1a.

**Cause.** The plain answer counted only after three trials, 30 s apart, had found the server up.

**Fix.** For a single file or a seal it takes four trials, a second apart, and one from then on. A vault that is down behind a cache fails the trials, and one that names a time to come back gets the slow ones.

**Test.** `TestAFailingQueryHoldsUpASingleFileOnlyWhileTheVaultIsDown`, which fails without the fix.
