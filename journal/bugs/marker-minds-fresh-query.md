# A hidden marker was never seen on a server whose files answer a query with 404

**Showed.** nginx took `mete-fresh` on folders, and answered any query on a file with 404. `agent --marker .done` said for good that the tree lacks its marker. Its copy stayed as it was.

**Found by.** A tester of [proxy-cache-keeps-hidden-marker](proxy-cache-keeps-hidden-marker.md), whose fix caused it. That fix stays, as it keeps half an upload from being published.

**Cause.** A hidden marker is asked for with the query, and a 404 is believed.

**Fix.** If the marker is served only by its plain name, the agent says so, names `--trust-cache`, and looks again later. With that flag it switches.
A denial of the query no longer sends it to nginx's cache either: it goes by [the listings' rule](fresh-listing-falls-back-to-cache.md).

**Cost.** That flag, on such a server. A removed marker that a cache keeps gives the same answers.

**Kin.** After a denial of the query, a redirect that nginx may have kept could still lead to the last release's marker on another server. Now every answer on the way is judged, as for a listing.
A tester saw that by reading. `TestACachesRedirectVouchesForNoMarker` fails without it.

**Rejected.** Trying the query on a listed file. A cache then fetches that whole file from the vault, and that is billed.

**Tried.** Asking by the plain name after a 404 too. `TestAHiddenMarkerIsAskedForPastAProxysCache` then takes half an upload. And on nginx [no probe](fresh-listing-falls-back-to-cache.md) tells such a server from one with a cache.

**Test.** `TestAHiddenMarkerThatIsNotFoundWithAQueryIsTakenOnTheOperatorsWord` and `TestAFileThatTheVaultDeniesIsNotTakenFromACache`, which fail without the fix.

**A safe stop.** Without the flag the sync is refused, and the error names the flag. No client can do better, as a removed marker in a cache gives the same answers. The mend under Kin had it stop [behind signed URLs](signed-redirect-hides-marker.md) too, which is mended.
`TestAFileThatIsNotFoundWithAQueryIsTakenOnlyOnTheOperatorsWord` holds the refusal and the way on. It replaces `TestAFileThatIsNotFoundWithAQueryIsAskedForWithout`.
