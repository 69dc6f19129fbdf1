# A file that was listed but not served had the tree listed for ever

**Showed.** nginx listed `make.sh`, and a rule answered 404 for it. Two peers made over 5,000 requests in a minute, and blamed a
change. The agent never named the file.

**Found by.** An outside test of 0790001.

**Cause.** Every 404 within a listing was taken for a change of the tree.

**Fix.** It is one only while the listing changes too. The third time that the same listing is contradicted, that is an error
which names the file. The HEADs that were answered are not made again. An agent says so, and tries again with a backoff. The same
holds for a folder, and for a key on S3.

**Cost.** Up to three walks before the error.

**Test.** `TestWhatIsListedButNeverServedIsAnError` and `TestAKeyThatIsListedButNeverServedIsAnError`. 0790001 asks again for
files that were answered, and still blames a change at the third listing.
