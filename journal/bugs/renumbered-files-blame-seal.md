# After shards were renumbered, the fleet blamed a sound seal

**Showed.** Three files of one size and mtime were renamed from 0..2 to 1..3, and sealed afresh. Every peer failed with "does
not match the seal", in each run.

**Found by.** A tester of the vault's clients.

**Cause.** The table was the same, and so was each name's ETag. So last night's `shard1` was taken as final for tonight's.

**Fix.** Under one table, a file that has another place in it is not taken over by its name. The seal finds its pieces by
their hashes.

**Cost.** None; nothing is read again.

**Test.** `TestRenumberedFilesAreJudgedByTheSeal`, which ends with that error on 0790001.

**Tried.** Taking the files as provisional ended the false blame, but read all three again.
