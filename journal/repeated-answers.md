# Answers that a server sends twice

An answer is not believed if its connection has already brought one like it for another request. This stands.

## The problem
[A tester's server](promises-checked.md#after-teams-passes-and-hashed-parts) sent a whole answer twice, 3 ms apart. Its 8,000 files had one size, one mtime and no hash.
The copy passed for the next file, and so did each answer after it on that connection: 16 and 22 wrong files, with exit status 0. The same fault can give one folder
another's listing, or hide a file behind another's 404, whatever the files are like.

Our own path for bursts of requests widened it, as nothing watched its idle connections. That path is gone. But net/http notices a stray answer only while the
connection is idle, and 3ef53098 had up to 7 wrong files with it alone.

## Options
| Option | Verdict |
|---|---|
| A connection for each request | Not built. Under TLS it triples the round trips of every small file |
| No connection carries two reads that expect the same ETag and range | Built too, but only so that no read is wasted. Alone it is not enough, as a listing's answer cannot be foreseen |
| A stray answer voids all that its connection has brought | Not built. A busy connection may show none until the job ends, so nothing could be called saved until then |
| **Compare each answer with the connection's earlier ones** | Chosen. The first wrong answer is always a copy of an earlier one. If no copy is ever accepted, the answers never get out of step. It is one wrapper round `http.Transport`, for every backend |

Answers are alike if they agree in status, ETag, time, length, range, `Location`, `Content-Location` and their first 16 KiB. `Date` is left out, since a handler
that runs twice writes it twice. A body is held back only if the headers agree. A connection is closed after 1,000 different answers, so nothing is ever forgotten.

## What it costs on a sound server
| Identical answers | Cost |
|---|---|
| To the same request, or for files whose ETag is a hash | Nothing |
| `HEAD`s, listings and refusals | One more request, on a new connection. In a tree whose folders all list alike, that came to 1.2 to 2.2 times the requests |
| Files under a seal | A new connection. The answer is used, as the seal checks it |
| Other files with one size and ETag, even if their bytes differ | A new connection, if this one has carried the same range. No read is wasted |

| On nginx; four busy cores | 51a01f6f | Now |
|---|--:|--:|
| 60,000 files with one size and one mtime, four runs | 3.5 to 4.0 s; 6.9 to 7.5 processor s | 8.1 to 8.7; 17.9 to 18.5 |
| `seal` of 10,000 ordinary files, median of five, before reads were kept apart | 0.84; 1.89 | 0.97; 2.33 |

In the last row most of the cost is that of leaving the burst path, to go by a profile. The first was not timed under TLS, where it must be worse.

## Wrong guesses
- I first counted the range as part of every request's identity. Hugging Face redirects each range of a file to the same place, so its reads were charged up to 29% too much.
- I first held back a body whenever its headers had been seen. The second read of `--read-twice` then saved nothing of a stalled answer (`TestAStopInASecondReadCostsNoThird`).
- The answer to a `HEAD` has no body to compare. Taken for a `GET`'s, it gets the next answer as its body. So a body that begins with `HTTP/1.` counts as alike too.
- A connection's turn first ended when the caller saw the end of the body. A second read of a file of under 8 bytes never saw that, and its confirmation then waited for ever on the same connection.
  That was on main for twelve minutes, as I had not run the command's tests again after a last change (`TestAnAnswerThatIsStillOpenHoldsUpNoOtherRequest`).
- I first kept identical files apart set by set, after each set's first wasted read. A tester's 300 pairs of copies then cost 1.023 copies, and eight copies of 6 MiB 1.095.
- Then I kept large files apart, and small ones once any read had been wasted. That spared the 60,000 files above their connections, if their bytes differed: 3.5 to 4.0 s, beside 3.0 to 3.1.
  But a peer read 850 chunks where `plan`'s ceiling was 847, and under `--max-reads 847` it never finished. The bill is a promise, so all reads are now kept apart.
  That wait also blamed the disk (`TestAReadThatWaitsAtTheCeilingDoesNotBlameTheDisk`).
- net/http may hand on a connection that has just been given up, and answer from its buffer. Such a request was never sent, but counted as a wasted read, and my own test failed once on it. It is now simply sent again.
- Under a seal I closed the connection at once, and so cut off the very answer that was to be used (`TestIdenticalFilesUnderASealAreReadToTheirEnds`).
- A repeated 503 suits the retry of the same request, and so would hide the shift. Every refusal that may pass now closes its connection.

## Measured
The tester's trial, two runs with 14 repeats each: no wrong file, and exit status 0. The server billed 8,000 chunks, and mete said the same.
Another tester's server repeated 2% or 20% of all answers, listings too. Twelve trees met 3,580 repeats, and had no wrong file.
`TestAnAnswerThatIsSentTwiceIsNeverTakenForAnother` tries every pair of twelve requests, and fails on a plain `http.Transport`.

Two tests went with the burst path: `TestInABurstEachRequestFaresAsWithNetHTTP` and `TestABurstBeginsEndsAndRestsAfterAFailure`. Four mock servers gave identical answers for
many URLs, in tests that count requests. They now send `Content-Location`, and the counts are unchanged.

## What remains
- A request that confirms reads is the same each time. [real-clouds](real-clouds.md#connections) says how it keeps its connection.
- If a refusal is repeated in place of a range, the server has billed one read that mete does not count.
- A server that gives one client another's answer is no different from one that lies.

## The rules in detail

HTTP/1.1 matches answers to requests by their order, so a broken server's second copy of an answer
would pass for the next one. For every vault that speaks HTTP, mete remembers what each connection has
answered. If the status, size, ETag, time and first 16 KiB are those of an answer to another request,
it closes the connection and asks again on a new one. No connection carries the same `HEAD` or
listing twice, so one that recurs takes a new connection each time.

On a sound server this costs extra requests where answers really are identical, as for empty folders.
It costs no extra read, because no connection carries the same range of two files with the same size
and ETag. So a tree whose files all have one size and one mtime takes a connection for each file, which
more than doubles its time. A seal, checksums, or ETags that are hashes, avoid that
([equal-files-use-up-ports](bugs/equal-files-use-up-ports.md)).
