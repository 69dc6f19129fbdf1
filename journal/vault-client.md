# Reading from the vault without paying twice

**Problem.** `--max-reads` is a ceiling, so a peer's own count must never fall below the vault's bill. And a peer that
is paused for minutes, or throttled hard, must not drop a request that it has paid for.

## Counting
Each attempt is charged in full before it is sent. It is refunded only if it got an error status or never got a
connection. A cut-off body is not refunded, because the vault may have billed chunks that never arrived. So on a flaky
vault the peer's count runs above the bill, by up to the rest of the request each time.

net/http resends a GET by itself when a kept connection dies unanswered. With that left alone,
`TestDroppedRequestIsCharged` sees 2 requests reach the vault and 1 charged. A trace hook now stops the resend, and the
reader makes it, with a charge. Giving each GET a body that can't be rewound would also stop it, but was not tried:
net/http may then send a chunked GET.

## Telling a hung request from a paused peer
| Option | Result |
|---|---|
| Give up when the clock says that the timeout has passed | `TestStoppedProcessDoesNotPayAgain` fails: the timer fires on waking |
| Give up after ten silent ticks in a row (chosen) | a stop of any length counts as one tick |

The timeout starts at 20 s and doubles within a read. With only that, a vault that sends a chunk a minute took 9 requests
for 3 reads, on the fake clock. Reads now start from three times the longest silence that ended in data: 5 requests.
Remembering the doubled timeout itself was rejected unmeasured, since real hangs would ratchet it up for good.

## Calling a read off
A piece can come from a neighbour while a request for it is out. In the audit's seed 3071 such a request reached the vault 0.5 ms after `saved`.

| Option | Result |
|---|---|
| Cancel it, and hold all of `saved` for 250 ms | Was shipped. It is a guess about the network, and delays pieces that have no request out |
| Let the read run to its end | Not built: reads are mostly called off because they are slow, so `done` would wait on the slowest throttle |
| Send nothing more, and hold that piece until the answer's first byte (chosen) | No guess: an answer shows that the request has arrived. A vault that paces its first byte now bills what comes with it |

A stalled vault looks just like a request that is still travelling, so no design has both a prompt `done` and no exception at all. One piece's
`saved` can wait for the request's own timeout, since the piece is durable and served meanwhile. `done` waits two seconds at most.

## Trees
A listing takes many requests, so those after the first get up to 8 tries each. With one try, a vault that refuses one
request in ten would hardly ever yield a list of a hundred files.

Limits of nginx: its listing leaves out names that start with a dot, and its ETag is the size and the modification time
in seconds, so it cannot tell two same-sized versions written in one second apart.

## S3
Linking aws-sdk-go-v2 and the client took the binary from 10.7 to 16.9 MB, and `mete --help` from 6.8 to 8.8 ms (medians of
200 alternating runs on a busy machine). The SDK's initialisers account for 1.5 ms. That was accepted rather than writing
our own signing and credential chain.

Reads are pinned with `If-Match`, not a version ID, which listings don't give and which needs a further permission.
In a tree, only objects that the listing marks as having a SHA-256 get a HEAD to fetch it.

The conformance suite runs against our vault, nginx 1.22 and gofakes3. gofakes3 checks no signatures and has no checksums,
so checksum types, error codes and the choice of credentials are tested against canned answers. Nothing has run against
AWS itself: signatures, region redirects and role credentials are untested.

**Wrong guess.** The suite first ran nginx as a single process on an inherited socket, and nginx crashed with a
segmentation fault. It works with a master process.
