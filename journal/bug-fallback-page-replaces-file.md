# A maintenance page replaced the copy of a single file

**Showed.** nginx answered every name with one page, and status 200. Three peers replaced their archive with that page, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** Only a redirect to a page was refused.

**Fix.** If a single file is served as HTML, though its name does not end in `.html`, a name beside it is asked for. If that has the same ETag and size, the source is refused. If the page is the data, give `--canonical` a name that ends in `.html`.

**Cost.** One `HEAD` in each look at such a file.

**Test.** `TestAPageThatAnswersForEveryNameIsNotTheFile`, which fails without the fix.

**Kin.** The first fix passed over a name with no ending, such as `/ref/genome`, an empty page, and any peer with `--canonical`. `TestAPageThatAnswersForEveryNameIsNotTheFileWhateverItIsCalled` fails on all three without the second.

**Left.** A page that is served for that one name, or for a name that ends in `.html`, or as another type, is what the vault serves. A hash shows it.
`TestAMaintenancePageOfAnyKindReplacesNoFile` is expected to fail.
