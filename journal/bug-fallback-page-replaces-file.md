# A maintenance page replaced the copy of a single file

**Showed.** nginx answered every name with one page, and status 200. Three peers replaced their archive with that page, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** Only a redirect to a page was refused.

**Fix.** If a single file is served as HTML, though its name does not end in `.html`, a name beside it is asked for. If that has the same ETag and size, the source is refused. If the page is the data, give `--canonical` a name that ends in `.html`.

**Cost.** One `HEAD` in each look at such a file.

**Test.** `TestAPageThatAnswersForEveryNameIsNotTheFile`, which fails without the fix.

**Kin.** The first fix passed over a name with no ending, such as `/ref/genome`, an empty page, and any peer with `--canonical`. `TestAPageThatAnswersForEveryNameIsNotTheFileWhateverItIsCalled` fails on all three without the second.

**Second fix.** A page of another type, or for a name that ends in `.html`, still passed. Now a single file of up to 1 MiB is refused, whatever its type, if the server gives the same in the seal's place, unless you give its hash.
That costs no request, and a hash or [a flag](bug-loose-name-refuses-small-file.md) where a server really gives one small file for every name. Two cases of `TestAMaintenancePageOfAnyKindReplacesNoFile` fail without it.

**Left.** A page that is served for that one name alone. No fix is possible: a vault whose file has really been replaced by those bytes gives the same answers to every request, and must be copied. That case of the test is expected to fail.
A page that is not HTML also passes if it is over 1 MiB, or all names are redirected to it, or the URL has a query that chooses the file. Sound servers answer just so, such as one with `location /latest { return 302 ...; }`. A hash shows them all.
