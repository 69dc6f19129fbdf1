# An endless listing of broken links took a peer over 256 MiB

**Found by** a model tester's check for an earlier release, which failed again after the fix that keeps
[files behind a link to an absent disk](selection-drops-linked-disk.md). Release dea0d410 does not have it.

**How it showed.** A web server listed 40 million broken links. The peer passed 256 MiB long before the limit of eight million entries refused the tree.

**Cause.** The walk of a web server's folders kept the names of broken links in memory. It did the same for mount points.

**Fix.** Both are spooled until the listing is whole, like all else that the walk finds. The same tree is now refused at 118 MiB.

**Test.** `TestAListingWithoutEndKeepsNoKindOfEntryInMemory` in internal/source/web.
