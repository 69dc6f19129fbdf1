# Adding `--canonical` or `--ignore-etags` bought every saved chunk again

**Showed.** A sync with a SHA-256 was stopped, and run again with one of these flags, as mete's messages advise. It bought all 704 saved chunks again, and read 1,504 under `--max-reads 1000`.

**Found by.** A model tester, on the bill. The second flag's find is called advised-ignore-etags-rebuys-copy.

**Cause.** Each flag changes how a file is named in the job. The importer does not look for a file that keeps its name and hash under a new version, as that hash may be stale.

**Fix.** `depot.Relabelled` recognises those two changes. The importer then treats the file as it does a renamed one, so the hash must bear it out. The count of reads goes on.

**Left.** With no hash, a new `--canonical` may be the operator's word that this is other data, as the manual allows, and nothing could check a mix of the two.
When `--ignore-etags` is dropped, keeping the bytes would record them under an ETag that they were never read under. With a stale hash, a later run without it would then have a wrong copy. So both are still read again.

**Test.** `TestAFlagThatRenamesTheSameBytesKeepsWhatWasSavedAndItsCount` fails without the fix. `TestACanonicalPathKeepsWhatWasSavedWithNoHash` is expected to fail.

**Mended in full** by [the log of facts](../facts.md). The judge takes a fact about the object that this peer's own URL names, at the same host, for one about the canonical object. The count of reads goes on too. A file whose `--ignore-etags` is dropped is tied to its old bytes by its hash, as a renamed file is. The tests that were expected to fail now pass.
