# A file of one piece grew, and kept its old digest

**Showed.** Under `--fresh` and the crash rule, agents reported the digest of the shorter file. If the file had kept its mtime, they also went on showing it.

**Found by** a model tester.

**Cause.** The part of the digest of a whole file has another form than that of a first piece, but the two have one root. The earlier check handed on the wrong form.

**Fix.** `Checker.acceptUnread` refuses a part that lacks the form for its piece. The piece is then read.

**Test.** `TestACheckIsNotHandedOnWithAPartOfAnotherForm`.
