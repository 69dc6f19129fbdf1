# A passing denial left a file behind a link out of the seal

**Showed.** The vault answered 403 for a hidden file behind a link while `mete seal --from` ran. The seal was written without that file, with only a warning.

**Found by.** A reader of the fix for [dropped-link-loses-hidden](dropped-link-loses-hidden.md), and then the test below.

**Cause.** That fix took a denial for an absence, since a vault need not follow links.

**Fix.** A denial fails the seal, as it does for any other hidden file. No number of tries could tell one that passes from one that is meant, so the publisher says which, by `--skip-denied-links`.

**Cost.** A vault that denies what lies behind a link, as nginx does with `disable_symlinks`, needs the flag. The error names it.

**Test.** `TestADenialBehindALinkLeavesNoFileOutOfASeal`, which fails without the fix.
