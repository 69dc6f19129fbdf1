# Another spelling of a URL dropped its dataset's table

**Found by** a model tester, by reading the code.

**How it showed.** With a table for `./ref/`, `get ref/` ran without that table's `checksums`, and said nothing. So it
was with a password, a signature or a default port in a web URL.

**Cause.** `tableFor` compared the two URLs as text.

**Fix.** `source.SamePlace` compares them by their kind: paths once links are followed, web URLs without scheme,
credentials or escapes, and the Hub's with their defaults. A store's keys have only one spelling.

**Cost.** Another host's name is still other data, so a mirror needs `--dataset`.

**Test.** `TestATableHoldsHoweverItsURLIsSpelt`.
