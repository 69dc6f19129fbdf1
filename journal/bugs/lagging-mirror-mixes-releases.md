# A file from a lagging mirror was mixed into the new release

**Found by** a model tester, on web servers and folders.

**How it showed.** A file was redirected to a mirror that still had the old one, at the same size. `get` said done with
both releases.

**Cause.** `headListed` compared the served time with the listed one only if there was no redirect.

**Fix.** A redirected file of the listed size that is older than its entry is refused, unless a hash or a seal will
judge it ([rule 4](../whole-releases.md)). A newer one passes, since many mirrors keep no times.

**Test.** `TestAFileFromALaggingMirrorIsRefused` in internal/fleettest.

**Kin.** A model tester found that the check missed Caddy, whose listed times were not kept, and that a mirror which is
filled before the listed tree was refused for good. Caddy's times now count, and `--skip-unfit-seal` lifts the refusal.

**Behind an HTML index** the times are text, to the minute, in a zone that the page does not name. mete now reads those of
nginx, Apache and lighttpd. It takes the zone from the files that the server answers for itself. Failing those, it takes
it from a mirror at least half of whose times fit some zone, and failing that it assumes UTC. One hour more passes for
summer time, unless a file of the same hour shows otherwise. A redirect to the same path on another host counts too.
`TestAMirrorLagsWhateverTheIndexesZone` has the cases.

**Cost.** East of UTC, a sound mirror that keeps no times is refused if the server answers for no file itself.
So is a stub that is redirected to an older file, which looks just like a lagging mirror. A model tester found that, and
two more false refusals, which are mended. A short delay in filling a mirror passed for a zone. And a tree that was
redirected with its index counted as a mirror (`TestATreeThatIsRedirectedWithItsIndexIsNoMirror`). That mend at first ignored the host, and so
let a lagging mirror pass (`TestALinkToTheLatestTreeHidesNoLaggingMirror`).

**What no time shows.** Python's index has none. A lag of under a minute is not seen, nor one that looks just like a zone
or like summer time. Nor, west of UTC and with nothing to show the zone, is a lag of less than that zone's offset.
To refuse all such trees would refuse most sound mirrors.

**No program can see that lag.** Let the index name `a` and `b` and give no times, and let `b` be redirected to a mirror. In one world
the new release changes only `a`. In the other it changes `b` too, and the mirror is behind. Every answer is the same in both.

**The mend** is therefore a refusal. A redirected file with no hash is copied only if the index and the mirror both give exact times, and
the mirror's is no older. Otherwise it needs `--allow mirror`. The inference of a mirror's zone, described above, is deleted with its
fifteen cases. The new table of cases also showed that behind Caddy a lagging file of another size had passed for a stub.

We tried to delete the comparison for a server's own files too. But a cache of open files behind an HTML index then gives a wrong copy,
as `TestAFileThatIsServedOlderThanItsIndexShowsIsNotCopied` shows, and to refuse every HTML index would end syncs from most public
mirrors. So `staleAmong` still compares a server's own files with each other. It assumes no zone.

**Test.** `TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent` in internal/fleettest replaces the tests named above.
