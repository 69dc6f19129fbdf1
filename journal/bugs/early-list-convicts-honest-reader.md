# A list that came before its files had an honest reader convicted

**Found by** a model tester. e4c7020e has it too. A part is still open.

**How it showed.** A new list gave `stable` the hash that `next` had, before the vault had the new file. Three members took it from their own copies. The fourth read the vault, and the three reported it as a liar, with dossiers that proved nothing.

**Cause.** The core took every settled piece for the vault's word, though only a hash had led to these.

**Fix.** A member neither reports a conviction nor files a dossier on the grounds of a file that was marked as guessed when its run began, and of which it had some bytes then. It still ignores the other's votes. An equivocation is reported as before.
Marks that arrive during the run do not count, or any liar could hide by sending one.

**Cost.** A real liar about a renamed or reused file is not reported by the members that took that file by its hash. A mark that was heard counts after a restart, so a liar's own mark can keep a restarted member from reporting it. Nor is a lie reported about a small file that shares its piece with such a file.

**Open.** Members that began with no copy still file dossiers, since they set the vault's bytes against the list's. None reported a conviction in the test, but nothing rules that out for one that got the list's bytes from its peers.
The whole mend is to read the disputed chunk from the vault before any report on a marked file, and to sign for no bytes that only a hash has led to.

**Test.** `TestAnEarlyListConvictsNoReader` in internal/fleettest, whose last check is expected to fail.
