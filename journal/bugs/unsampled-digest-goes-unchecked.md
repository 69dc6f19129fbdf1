# The digest of a file that got no `HEAD` went unchecked

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** In a large tree on nginx only a sample of the files get a `HEAD`. If none of those had a
`Repr-Digest`, another file's was ignored, and damage to it was published.

**Cause.** Sums came only from `HEAD`s.

**Fix.** An answer that holds a whole file of up to 1 MiB is held to the SHA-256 in its own headers.

We weighed three ways to mend the rest, and at first built none.

| Option | Why not |
|---|---|
| A `HEAD` for every file of several pieces | Every peer of every nginx tree would pay, up to 40,000 requests for 40 GB. It would also miss a digest that only `GET` shows |
| A reader that sees such a digest adds it to its job | Only some peers read that file, so the fleet would split |
| A reader that sees one stops | That refuses a sound server, which dea0d410 copies |

**The mend** is the second option, with the digest as a weak checksum, which is no part of the job's ID. A weak checksum that one peer
tells another restarts the job at once. That would restart the whole fleet for each file, and pay again for the reads under way. So a digest
is noted before the next sync, and passed to every link ahead of the file's pieces, and each peer restarts once, when it has every piece.
Eight peers with twenty such files each began twice, and the fleet read each chunk once.

**Where peers may lie,** nobody is told the digest, since a false one would fail honest peers. [A later mend](read-digest-unchecked-among-liars.md)
has the others ask the vault. `mete seal` reads each file whole, and holds it to a digest that comes with its first bytes.

**Tests.** `TestADigestThatOnlyAReadShowsIsChecked` in internal/source/web, and digests_test.go in internal/fleettest.
