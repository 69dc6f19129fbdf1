# A file from a lagging mirror was mixed into the new release

**Found by** a model tester, on web servers and folders.

**How it showed.** A file was redirected to a mirror that still had the old one, at the same size. `get` said done with
both releases.

**Cause.** `headListed` compared the served time with the listed one only if there was no redirect.

**Fix.** A redirected file of the listed size that is older than its entry is refused, unless a hash or a seal will
judge it ([rule 4](whole-releases.md)). A newer one passes, since many mirrors keep no times.

**Test.** `TestAFileFromALaggingMirrorIsRefused` in internal/fleettest.

**Kin.** A model tester found that the check missed Caddy, whose listed times were not kept, and that a mirror which is
filled before the listed tree was refused for good. Caddy's times now count, and `--skip-unfit-seal` lifts the refusal.

**Still open** behind an HTML index (`TestALaggingMirrorIsSeenBehindAnHTMLIndex`). Its times, if it has any, are text in
the server's own format and time zone, and are not read. Parsing them was not tried.
