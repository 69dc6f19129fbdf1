# An answer that was sent twice passed for the same request's next answer

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** A broken server's second copy of an answer was accepted if the next request was the same. So it could
confirm a read of a file that had changed since.

**Cause.** [The guard](repeated-answers.md) refused only answers to other requests.

**Fix.** A connection never carries the same `HEAD` or listing twice in a row. That costs a new connection for each such
request, as when an idle agent polls only its marker. Reads are exempt, since each names its version. A copy that comes
later, after other answers, is still taken for the same request's.

**Test.** `TestAnAnswerThatIsSentTwiceDoesNotAnswerTheSameRequestAgain` in internal/source/rest.
`TestALateCopyOfAnAnswerDoesNotAnswerTheSameRequestAgain` is expected to fail.
