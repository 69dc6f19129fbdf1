# On versitygw an empty file with a control character in its name was copied under another

**Showed.** The key `e\x01x` was copied as `e\uFFFDx`, with status 0, if it was empty or a folder's marker. If it had bytes, every run failed with "the dataset changed".

**Found by.** A lead from a tester, and then on versitygw 1.8.

**Cause.** That server ignores `encoding-type=url`, and lists U+FFFD for what XML cannot carry. Nothing asks for an empty object.

**Fix.** Each listed key that has U+FFFD gets a `HEAD`. If there is no such key the tree is refused, and the error says to rename it. The true name is in no answer.

**Cost.** One request in each listing for each such key, which `mete plan` does not count.

**Test.** `TestAKeyThatTheListingGarblesIsNotCopiedUnderThatName`, which fails without the fix.
