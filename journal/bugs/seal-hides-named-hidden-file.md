# A seal of the listing had `--files-from` blame the wrong thing

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** `--files-from` named `.env` on nginx. Once the publisher added a seal that was made without `--from`, every
`get` said that the release lacks that file, and that paths are relative to the URL.

**Cause.** Such a seal has no hash for a file that the vault does not list, so a sealed job cannot hold it.

**Fix.** The sync is still refused, but the error names the seal and advises `--from`.

**Test.** `TestAHiddenFileThatASealOfTheListingLacksIsBlamedOnTheSeal` in internal/fleettest, which also follows the advice.
