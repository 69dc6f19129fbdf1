# A fallback page came back as a hidden file

**Showed.** nginx answered for any missing name with one page. A hidden file that a stale seal named had been deleted, and the
copy had it, holding that page.

**Found by.** A tester of the vault's clients.

**Cause.** Any 200 was believed for a name that no listing could contradict.

**Fix.** Unless the seal fits, mete also asks for a name beside each hidden file that is not there. If both have one ETag and
size, the file is absent (`source.Fallbacks`).

**Cost.** One more HEAD for each hidden file while the seal is stale. A hidden file that has the very ETag and size of the
fallback page is left out until then.

**Test.** `TestAFallbackPageIsNoHiddenFile`. 0790001 says done with the page.
