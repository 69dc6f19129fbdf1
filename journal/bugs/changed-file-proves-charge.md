# `evidence check` proved a charge against an honest peer, once the file had changed under its ETag

**Showed.** A peer signed a piece truly. The file then changed and kept its mtime and size. A dossier that swore to other bytes was called proved.

**Found by.** Reading the code, and then the test below.

**Cause.** Any bytes in the vault but the accused's counted as proof, if the ETag was the same.

**Fix.** The vault's bytes must be those that the witness swore to, so a damaged read proves nothing either. An ETag that is only mtime and
size proves nothing without `--trust-mtime`, since a liar can swear to the new bytes.

**Cost.** On nginx and its like, a forgery is proved only with that flag.

**Test.** `TestAChangedFileProvesNoCharge`, which fails with the fix taken out.
