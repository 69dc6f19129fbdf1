# An answer that was sent twice passed for the same request's next answer

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** A broken server's second copy of an answer was accepted if the next request was the same. So it could
confirm a read of a file that had changed since.

**Cause.** [The guard](../repeated-answers.md) refused only answers to other requests.

**Fix.** A connection never carries the same `HEAD` or listing twice. Reads are exempt, since each names its version.
The first fix looked only at a connection's last request, and so missed a copy that came after other answers.

**Cost.** A request that recurs takes a new connection each time, as when an idle agent polls its marker, or a `HEAD` confirms each read of a file with no hash.
Once it has cost one kept connection it goes apart from them, so that reads do not keep starting slowly.
A 600 MiB file from nginx under TLS took 82 and 93 connections for 700 requests, where it had taken 58 and 68. It took 1.2 and 1.4 s, against 1.0 and 1.1,
on a busy machine and with other changes in the build.

A model tester found that distance makes it much worse (fresh-connections-halve-speed). With round trips of 80 ms, 300 MiB from nginx under TLS and `--trust-mtime` took 13.5 and 13.0 s,
against 6.4 and 6.5 s at e3f61e5e. With only this change undone it took 6.4 s, against 5.9. With `--checksums` it took 3.4 s, against 3.0. The output was on tmpfs. We kept the fix.

**Tests.** `TestAnAnswerThatIsSentTwiceDoesNotAnswerTheSameRequestAgain` and `TestALateCopyOfAnAnswerDoesNotAnswerTheSameRequestAgain` in internal/source/rest.
