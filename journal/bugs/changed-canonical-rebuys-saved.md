# Correcting or dropping `--canonical` bought the saved chunks again

**Showed.** The second run read the saved chunks again from the same URL, and its count for `--max-reads` began at zero.

**Found by.** A model tester.

**Cause.** Facts and job records kept only the name that `--canonical` gave, so only the new job's flag could be undone.

**Fix.** Both now record the path that was read. Two files are the same if their host, that path and their version are. Dropping `--ignore-etags` keeps the count too.

**Test.** `TestAChangeOfCanonicalCostsNoReads`.
