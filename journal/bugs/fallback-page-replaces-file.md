# A maintenance page replaced the copy of a single file

**Showed.** nginx answered every name with one page, and status 200. Three peers replaced their archive with that page, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** Only a redirect to a page was refused.

**Fix.** If a single file is served as HTML, though its name does not end in `.html`, a name beside it is asked for. If that has the same ETag and size, the source is refused. If the page is the data, give `--canonical` a name that ends in `.html`.

**Cost.** One `HEAD` in each look at such a file.

**Test.** `TestAPageThatAnswersForEveryNameIsNotTheFile`, which fails without the fix.

**Kin.** The first fix passed over a name with no ending, such as `/ref/genome`, an empty page, and any peer with `--canonical`. `TestAPageThatAnswersForEveryNameIsNotTheFileWhateverItIsCalled` fails on all three without the second.

**Second fix.** A page of another type, or for a name that ends in `.html`, still passed. Now a single file of up to 1 MiB is refused, whatever its type, if the server gives the same in the seal's place, unless you give its hash.
That costs no request, and a hash or [a flag](loose-name-refuses-small-file.md) where a server really gives one small file for every name. Two cases of `TestAMaintenancePageOfAnyKindReplacesNoFile` fail without it.

**Third fix.** A page that is not HTML still passed if it was over 1 MiB, or all names were redirected to it, or a query chose the file. A sound server may answer just so, but it seldom begins to on the night of a new version.
So a peer notes that a URL's server tells names apart (`node/fallback.go`). If a new version is then served in the seal's place too, and as `mete-absent` in the same folder, it is refused, and the copy stays.
All four cases of `TestAServerThatBeginsToGiveOnePageForEveryNameReplacesNoCopy` fail without it. `TestASoundServerThatGivesOneFileForManyNamesIsFollowed` holds what worked before.

It costs a note, and one `HEAD` in each look at a file that is served in its seal's place. A server that is really changed to give one file for every name, along with a new version, needs the hash or `--skip-unfit-seal` for one run.

**Kin.** The third fix took the page if its request for `mete-absent` failed, as by one 429 or 502 (throttled-probe-takes-page, found by a tester of the connectors). For such a suspect version that request is now repeated until it is answered.
A server that is changed to match names by their beginning, and always fails on others, is waited for until one run with `--skip-unfit-seal`. `TestAFailingProbeLetsNoMaintenancePageThrough` fails without it.
That wait at first outlived the page, so on a server that always fails on other names an agent never synced again (found by a tester of the fix).
Now the file is asked for about once a minute, which costs no read, and the look begins again if it has changed (`TestALookThatWaitsOnAMaintenancePageSeesItGo`).

Nor did it cover a single object on S3, whose endpoint may have such a server before it. Now it does, at the same cost. `TestAnS3EndpointThatBeginsToGiveOnePageForEveryNameReplacesNoCopy` fails without that.

**Left.** A page that is served for that one name alone. No fix is possible: a vault whose file has really been replaced by those bytes gives the same answers to every request, and must be copied. That case of the test is expected to fail.
A page of the third fix still passes at a peer that has no such note: a new one, one whose last look was by an earlier release, or one that has ever taken a file from that URL while it was served for every name.
Take a host that has always redirected every name to its one release. That peer gets the same answers from it, and has the same note or none, and must copy it. A hash shows them all.

**HTML is now refused** under a name that is not a page's, unless a given hash or a seal vouches for it. Any other content that is served under the file's name alone cannot be told from the data, and keeps its case in `TestAMaintenancePageOfAnyKindReplacesNoFile`.
