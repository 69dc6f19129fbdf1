# A listing that was cut off behind a proxy ended the run

**Showed.** Behind nginx's `proxy_pass` the vault restarted in mid-listing. Every `get`, and an agent that was starting, exited with "this is not a JSON listing".

**Found by.** A tester of the vault's clients.

**Cause.** The proxy ends such an answer as if it were whole, and any JSON that did not parse was fatal.

**Fix.** An answer that is called JSON, has no ETag, and is the beginning of an array is asked for again.

**Cost.** A server that always sends half a listing is waited for, with a warning.

**Test.** `TestAListingThatIsCutOffIsAskedForAgain`, which fails without the fix.
