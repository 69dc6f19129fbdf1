# mete plan counted files as held that would be read

**Showed.** Under a seal, a file moved to a new folder with its size and name, and new bytes. `mete plan --out` said that at most 0 B was to
be read, and the night read it all. So it did after the copy had been deleted.

**Found by.** An outside test of 0790001; the deleted copy by a tester of operations.

**Cause.** `Unchanged` counted every pair of files that was worth trying, guesses included, and went by the record alone.

**Fix.** It counts a file only if that is there, and the vault's version or a trusted checksum shows it unchanged. An ETag of mtime and size
does not, once the seal or a sum is new.

**Cost.** A true rename under a seal counts as changed, and so does every file on nginx under a new seal. That is the safe side of "at
most".

**Test.** `TestUnchangedCountsNoGuess`. Four of its cases fail on 0790001.
