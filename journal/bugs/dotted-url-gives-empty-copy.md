# A URL with a dot segment gave an empty copy

**Found by** a model tester, on web servers and folders.

**How it showed.** With `./` in the URL, `get` passed over every long name in an HTML index, and said done.

**Cause.** Links were resolved, which removes dot segments, and compared with the path as typed. A link that led
elsewhere was refused only if its text was its whole name, and servers shorten long ones.

**Fix.** The folder's path is resolved too, and a shortened text counts as the name.

**Test.** `TestNoEntryOfAnIndexIsPassedOver` in internal/source/web.
