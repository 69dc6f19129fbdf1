# With `--canonical`, a redirect that a cache had kept vouched for a marker

**Showed.** nginx redirected `.done` to a store that refuses any further parameter, and its cache kept the redirect to the last release. `agent --marker .done --canonical ...` switched to half an upload.

**Found by.** A tester of the mend of [signed-redirect-hides-marker](signed-redirect-hides-marker.md), which caused it. No release had it.

**Cause.** The kept redirect was believed if it led to the same object as a fresh one. But `--canonical` gives all objects one name. And without it, a parameter that looks like a credential may still choose the release.

**Fix.** No likeness of two URLs vouches for anything. The marker is asked for at the very URL that the fresh redirect gave, less the parameter, and only that answer counts.

**Cost.** One more `HEAD` in each look, on such a server. If the signature is in the path, or is good for one request only, the agent needs `--trust-cache`.

**Test.** All three cases of `TestAKeptRedirectToAPlaceThatLooksAlikeVouchesForNoMarker` fail without the fix.
