# An excluded name that was not UTF-8 stopped a sync

**Found by** a model tester, on sources and releases.

**How it showed.** With `--exclude '*.tmp'` and such a name in Latin-1, `get` exited with 1 on nginx and Apache, and
never ended on `mete vault`.

**Cause.** The web backend refused the name before it asked whether that was selected. `mete vault` failed the whole
folder, with a status that may pass.

**Fix.** Listings carry such a name as it is, and so does `mete vault`. `backend.PassedOver` drops it if it is not
selected, and the tree refuses it otherwise. That replaces the path's own check. A JSON listing is still refused if such
a name also has a quote, a backslash or a control character.

**Test.** `TestANameThatIsNotUTF8IsRefusedOnlyIfSelected` in internal/fleettest.
