# An agent never saw a marker that was a link to a folder

**Showed.** The publisher made the link `latest` last, and sealed with `--from`. Agents with `--marker latest` said for good that the tree lacked its marker.

**Found by.** A tester of the vault's clients.

**Cause.** Since the fix for [fresh-seal-called-stale](fresh-seal-called-stale.md) the agent looked only for what the name leads to, and a folder that holds files has no entry.

**Fix.** The name counts if it is in the tree itself, or leads to something that is.

**Cost.** None.

**Test.** `TestALinkToAFolderMayBeTheMarker`, which fails without the fix.
