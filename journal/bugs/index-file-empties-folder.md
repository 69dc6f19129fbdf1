# A folder whose index file held `[]` was copied as empty

**Showed.** nginx answered for a folder with its index file. That was an empty JSON list, so `get` said done without the folder's
files.

**Found by.** An outside test of 0790001.

**Cause.** Any JSON list was taken for a listing.

**Fix.** An empty listing is refused if it comes as a file does: with an ETag of its own mtime and size, or with `Last-Modified`.
A cache may add that header to a true listing, so nginx's own spelling of an empty one is exempt, and no flag is needed.

**Cost.** Another server's empty listing, with `Last-Modified`, is refused. An index file that is a well-formed listing with
entries is still believed, as the publisher's own.

**Test.** `TestAnIndexFileIsNoEmptyListing`. 0790001 takes all three files for listings.
