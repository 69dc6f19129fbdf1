# A sound file of up to 1 MiB was refused as a maintenance page

**Showed.** nginx had `location /latest { try_files /rel/v2.db =404; }`. `get` and the agent exited with 1, and the only way on was a hash, which pins one release.
Under `--canonical` so did a file that a query chose, or that was reached by a redirect.

**Found by.** A tester of [fallback-page-replaces-file](fallback-page-replaces-file.md), whose second fix caused it.

**Cause.** Such a server gives the file in its seal's place too. And `--canonical` hid where the two answers came from.

**Fix.** Under `--canonical` mete asks where they came from, and judges as without it. `--skip-unfit-seal` waives the check, and the error says so.

**Cost.** Two `HEAD`s in each look at such a file, if it is refused or at a mirror. A name that is matched by its beginning still needs the flag, and with the flag a maintenance page that is not HTML can replace a single file.

**Test.** `TestASmallFileThatIsServedInItsSealsPlaceTooCanBeSynced`, which fails without the fix.

**Rejected.** Skipping the check under `--canonical`, as a mirror has maintenance too. And passing a file if a name with another beginning is not found: `location /ref { try_files /down.txt =404; }` gives the same answers.
