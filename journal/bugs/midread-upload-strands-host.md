# A staged host waited for a file that had already come

**Found by** a model tester, on `mete stage`. The second case was reported as ignored-etags-hide-mended-file.

**How it showed.** A file was replaced while a host read its old bytes, which failed the seal. The host waited until `--timeout`.
Under `--ignore-etags` all hosts did, whenever the file came.

**Cause.** They waited for the file's version to change. That was first noted after the read, and under the flag it is a constant.

**Fix.** Each version gets one more try. Under the flag hosts try at gaps that double from 2 s to 512 s.
An agent would have stopped trying after eleven times, by the code. Under the flag it now goes on, at gaps that keep doubling.

**Cost.** Each such try pays again for the piece, or the file, that failed.

**Test.** `TestStageFindsAFileThatArrivedUnseen`, `TestAFileWithNoETagIsNeverKnownToFailAgain`.
