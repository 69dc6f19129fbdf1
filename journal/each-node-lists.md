# Each node lists for itself again

**The problem.** [Shared listings](shared-listings.md) gave three wrong copies under the default flags:
[another account's tree](bugs/shared-listing-drops-own-files.md), [a lagging server's](bugs/lagging-lister-misleads-fleet.md),
and [a liar's hashes](bugs/lying-lister-forges-hashed-file.md). Each passed the samples by which a node checked a listing that it had taken.

**The options.**

- More samples only lower the odds. No sample shows that two nodes see one tree.
- Sharing only among equal credentials, on stores that have one state, would keep most of the code. Web trees would still lose the gain, and a liar under `--faults crash` would still decide the hashes.
- Deleting the feature leaves one rule: a node's list of files comes from its own requests, or has a hash that it has read itself.

We deleted it: `listshare`, the backends' `Sharer`, and their hooks in `resolve` and `mesh`. **e4c7020e is the last release that has the code.**

**The cost.** These are the figures of the entry on shared listings, and were not measured again. Sixteen agents make 9,740 requests for a change, and not 825.
Thirty-two `get`s take 77 s, and not 14. With `--seal` the sixteen agents make two requests, and a release needs no listing.
`mete plan` counts the requests, and from 100,000 in a sync it names those two ways out.

**Tests that went with it.** The tests of `listshare`, the backends' test of adoption, the fleet tests that counted listers, and fourteen planted bugs in the deleted code.
One fleet test replaces them: it shows each node in turn another tree, and holds each copy to its own node's view.
