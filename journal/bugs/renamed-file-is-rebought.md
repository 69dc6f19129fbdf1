# A renamed file with a known hash was bought again

**Showed.** A rotation of names cost all 300 chunks of the file.

**Found by.** A model tester, on agents.

**Cause.** Files were looked up by hash only under new names, in finished copies.

**Fix.** They are looked up in every earlier job, also where the name had another hash.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent`.
