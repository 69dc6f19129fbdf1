# Leaks and endless waits at the source

**Redirects.** net/http keeps `Authorization` for another port or a subdomain. The AWS SDK drops its token only on the hop that changes host, so a second hop gets it back.
Now both go only to the first URL's scheme, host and port. A request for AWS credentials may have a secret in its body, so it may not leave its origin at all.

**Proxies.** net/http drops the status of a refused `CONNECT`, so a wrong password was sent for ever. A denial is now final, by SOCKS too. 404, 429 and outages are waited out. A proxy's denial never counts as "no seal".

**Links under `mete vault`.** One that left the folder was followed, or dropped if it dangled. To leave such links out with a warning would still spoil a Python environment, so they are listed as links.
A link that leaves only the reader's subfolder is followed, as before.

**A server that always fails `mete-fresh` (fresh-query-always-fails).** A time limit would also end a real outage. Asking by the plain name proves nothing, since a cache may answer.
But no cache has seen a random name. So every 30 s of failure mete asks for one, and for the plain name. If both are answered three times in a row, and this URL has never taken the query, it refuses and names `--seal` and `--trust-cache`.
Neither answer is used as data. `TestAServerThatAlwaysFailsAQueryIsRefused` replaces `TestATreeIsNotWaitedForBecauseItsFilesFailOnAQuery`; `TestAnOutageBehindACacheIsWaitedOut` waits six hours on the fake clock.
A server that took the query and later always fails it is still waited for, with a warning that names the flag.

**Plain HTTP in mid-sync.** A peer that reads once, because its path was protected, refuses an answer from another machine over plain HTTP unless a sum will check it. That one read is billed.
