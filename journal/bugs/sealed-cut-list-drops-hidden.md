# Beside a seal, a cut list took hidden files out of the copy

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** nginx served a seal that was made without `--from`, and only `--checksums` named a hidden file. With that list
cut short, `get` exited with 0 and the file was gone.

**Cause.** `checkDropped` believed any seal, though this one says nothing of hidden files.

**Fix.** That of [vaults-seal-drops-unmounted-disk](vaults-seal-drops-unmounted-disk.md): the vault is asked for the file.

**Test.** `TestACutListBesideASealOfTheListingDropsNoHiddenFile` in internal/fleettest.
