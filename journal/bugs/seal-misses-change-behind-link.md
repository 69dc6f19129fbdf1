# A seal missed a change behind a link

**Found by** a model tester, on web servers and folders.

**How it showed.** A file behind a link changed while `mete seal --from` ran. The seal had the old hash with the new
mtime, and `--reuse` kept that pair for good.

**Cause.** The second walk followed no link, and such a file's time was taken after it had been hashed.

**Fix.** What a link leads to is observed once, before it is read, and `Changed` looks at each such name again.

**Test.** `TestAChangeBehindALinkIsNoticed` in internal/seal.
