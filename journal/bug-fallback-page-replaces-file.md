# A maintenance page replaced the copy of a single file

**Showed.** nginx answered every name with one page, and status 200. Three peers replaced their archive with that page, and said done.

**Found by.** A tester of the vault's clients.

**Cause.** Only a redirect to a page was refused.

**Fix.** If a single file is served as HTML, though its name ends otherwise, a name beside it is asked for. If that has the same ETag and size, the source is refused. `--canonical` goes on.

**Cost.** One `HEAD` in each look at such a file.

**Test.** `TestAPageThatAnswersForEveryNameIsNotTheFile`, which fails without the fix.

**Left.** A page that is served for that one name, or for a name with no ending, or as another type, is what the vault serves. A hash shows it.
