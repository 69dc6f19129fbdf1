# Behind nginx's open_file_cache, an overwritten file was published as a blend

**Showed.** A file was overwritten in place in mid-sync, with a new mtime. Three peers said done with about half of each version.

**Found by.** A tester of the fixes.

**Cause.** The HEAD of [overwrite-blends-two-versions](overwrite-blends-two-versions.md) came from the cache, with the old ETag,
while the open file gave the new bytes.

**Fix.** nginx never caches a listing. So a chunk that no hash or seal will judge counts only once a later listing of its folder
shows the mtime in its ETag (`source/overwrite.go`). Reads that wait together share one.

- After a redirect it is the folder that the bytes came from. Another host is not shown the credentials.
- A single file's folder, if the server lists that, is listed before the first read too, so that a file which is then renamed is missed.
- A file that is served, but that its folder lacks or lists as older, may have been renamed before that, or may be served from elsewhere.
  It is believed only if it is still served two minutes later.
- In a tree's folder of over 1,000 files, those with under 1 kB for each entry share one listing, before the copy is published,
  and what was saved of a changed file is dropped.

**Cost.** Up to one listing for each such read, which `mete plan` counts, and no chunk: three peers made 203 for 1,000 small files. A single file
pays that however large its folder is, and one more `HEAD` and listing before it starts. One that is served from a listed folder that lacks it starts two minutes late, and says why.
A peer that has all of a folder of over 900 files needs the vault to answer once more, and fails if one of them has been replaced meanwhile, though its copy may be sound.

**Test.** `TestAnOverwriteThatACacheHidesIsSeenInTheListing` and `TestAnOverwriteInACrowdedFolderIsSeenBeforeDone`; each failed with its
listing taken out. `TestNoCachedOverwriteIsKeptWhereSomeListingCanShowIt`; all seven cases failed under the first fix. On nginx, three peers of that build also published blends
of a redirected file, of a redirected tree, of a single file among 1,500, and of one that was renamed before they began. Now none is published.

**Kin.** A small file that was redirected into a crowded folder, apart from its own, had neither a listing for each read nor a last one. On nginx three peers published a blend of it. Now only a file that the last listing speaks for is spared.
Such a tree pays the square: 5,000 files of 2 kB took 17 s for 9, and 369 MB of listings for 2. A hash or a seal spares that. One more case of `TestNoCachedOverwriteIsKeptWhereSomeListingCanShowIt` fails without it.
That compared only paths, so a file that was redirected to its own path with a query, or on a mirror, still blended (same-path-redirect-blends, found by a tester of the connectors).
Now the host and the query count too. Such trees pay that square as well, as does one that is spread over several mirrors. Two more cases of that test fail without it.
A tree that was redirected whole to one mirror still blended, if its last listing was led to another (turning-mirror-blends, found by a tester of that fix).
Now each mirror that this run read from is listed too. One that does not answer costs a minute, and then no listing speaks for it, nor for a mirror that only an earlier run read from. One more case fails without it.
To spare no file on another host was tried: 10,000 files then took 100 s for 7, and 1 GB of listings for 5 MB.

**Tried.** Dropping only the pieces. The chunks that had been kept as they arrived made the same blend after a rollback, in 14 runs of 40.

Taking a folder for listed by its path alone. A tree whose files were redirected to a host with no listings then failed, as a tester found (`TestATreesFilesMayBeRedirectedToAHostThatListsNothing`).

Listing every folder after each read. For 20,000 files of 2 kB three peers then took 110 s for 10, and 4.7 GB of listings for 22 MB. That grows with the square of their number.

**Left.** `TestAnOverwriteThatACacheHidesIsSeenWithNoListing` is expected to fail. A file can still blend behind such a cache in these cases. A hash or a seal shows them all.

- *No listing speaks for it.* Its name starts with a dot, or its folder is not listed, or it left that folder before a peer's first look and the cache lasts over two minutes.
  Take a run that ends with the blend B. Every answer in it, to any peer, is one that a vault which had held B all along would give, and from that vault B must be published.
  So no check of those answers can help, and more would have to be asked. Waiting does not do: the server does not say how long its cache lasts, and for any wait there is a longer one.
  Nor does a sample, as the write may be to any one chunk. That leaves reading every chunk again after the fleet's last read. A peer that restarts could then
  not keep its promise to read nothing saved again, and a second write would defeat it all the same.
- *Its folder is crowded, and the mirror that it was read from is dead by the last listing,* or only an earlier run read from that. The mirror that answers then need not have been written to.
  To wait for the first would stall a sync whose vault has rightly left it. That test has a case for the dead mirror.
- *The write is undone, mtime and all, between a read and the next listing.* The same argument holds, as no answer shows it. That is about a second, or for a small file in a crowded folder the whole sync.
  To list after each read, at the cost above, would only shorten that time.

**With a manifest.** Under `--seal` the blend fails its hashes, and the old copy stays ([manifest.md](../manifest.md); `TestBytesThatFailTheSealReplaceNothingAndLoseNothing`).
