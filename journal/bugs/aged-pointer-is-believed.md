# A pointer that a cache had kept for ten minutes was believed

**Showed.** `get` copied a withdrawn release, and `status --wait` passed on it, though the answer had an `Age` of 600.

**Found by.** A model tester, at e4c7020e.

**Cause.** The pointer had its own way past caches, which ignored `Age`, and dropped its query after any refusal.

**Fix.** The pointer is read by `getFresh`, as a listing is, and loses its query only under `--trust-cache`. The list of releases never changes under its key, so any cache may serve it.

**Test.** `TestAGetNeverFollowsAStalePointer`. In `TestAGetSeesThePointerPastACacheAndNeverLists`, a server that refuses queries now needs `--trust-cache`, as the manual always said.
