# A first hash, after a change under a kept ETag, has honest peers taken for liars

**Showed.** Four honest peers under the quorum rule were stopped part-way. The file changed, kept its ETag, and was given its first hash. Every later run failed with "more than 1 peers lie", under a new seed too.
No wrong copy was called done. 0790001 fails the first such run as well. With crashes only, four of four were exact at once.

**Found by.** A developer, as kin of [renewed-hash-convicts-fleet](bug-renewed-hash-convicts-fleet.md).

**Cause.** The stopped job had no hash, so nothing shows that the file has changed, and its pieces are not [in doubt](../docs/reuse.md#pieces-in-doubt). The next job takes them as settled, and signs the old bytes.

So does a job whose hash came first, if its data comes in mid-run.

**Fix.** In part. A peer that finds too many liars in a second run of one job goes on to the [next try](../docs/checksums.md#a-file-that-changes-under-its-hash), and the others follow. There the old signatures mean nothing, and the old pieces are provisional.
We changed a file in mid-sync under fleets of 3, 4 and 7 real peers, ran each again when it failed, and restarted all every 45 s. Of 36 such fleets 35 finished within 140 s, 6 of them only after such a restart. Before, 5 of 12 had.

**Cost.** Where too many do lie, every second run under the checksum rule begins a new try. A peer whose way from the vault keeps damaging the data may go on alone, and then needs `--overdraft`, a new seed or the next version.

**Tried.** To take such pieces as provisional from the start, as after a renewed hash. The test then passed. But where the file had not changed, three honest peers of four read 1 to 4 of their 200 saved chunks again, and with one forger 112 to 128.
They had read none. To add a hash is what we advise a fleet under attack, and nothing saved may be read again, so that was undone.

**Left.** The first run still fails, and convicts honest peers. Until a hash fails, the peer sees nothing that it would not see had the file not changed. A few stale signers may also be left convicted while the rest finish.
A new ETag always helps.

**Test.** `TestAJobIsGivenUpWhenASecondRunFindsTooManyLiars`. `TestAFirstHashAfterAChangeUnderAKeptETagBlamesNoPeer` is expected to fail. It also shows that a new ETag helps.
