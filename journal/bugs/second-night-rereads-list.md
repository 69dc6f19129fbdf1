# From the second night on, kills made a capped get read its list without bound

**Showed.** Eight kills made nginx serve 122 chunks of one list of checksums under `--max-reads 50`.

**Found by.** A model tester, at 7498287f.

**Cause.** The cap skipped a list of the same size as the kept one, as that might be unchanged. A repository's list was put on [its tab](../document-tabs.md), but never held to it.

**Fix.** The kept list records the stamp under which it was counted. If the tab has reads under another stamp, the kept list does not stand, and the cap applies. A repository's list is counted under its name, and is not read again past the cap.

**Left** (`stale-head-passes-cap`). If `HEAD` gives the new list the kept one's stamp, as a stale cache does, the cap still skips it.

**Test.** `TestKillsDoNotTakeTheReadsOfAListPastTheCap` and `TestDamagedAnswersDoNotTakeAnObjectPastTheBudget`.
