# An agent switched to a mix of two releases before the seal came

**Showed.** A publisher kept mtimes, and sealed each version. One file changed in plain sight and one under its old ETag. Until
the seal came, `current` had the new first and the old second.

**Found by.** An outside test of 0790001.

**Cause.** The agent waited for a seal only if going without would cost a quorum or the modes, not where the seal was all that
told versions apart. `get` never waits.

**Fix.** With no seal such ETags are now refused ([kept-etag-hides-change](kept-etag-hides-change.md)). So `get` fails, and an
agent waits for as long as it takes, and says that it waits for the seal. With `--trust-mtime` an agent still waits for
`--seal-wait`.

**Cost.** A publisher who stops sealing stops the fleet, until the peers have checksums or `--trust-mtime`. That flag is a
statement about the publisher: given for one who keeps mtimes, it lets the mix be made by `get`, or after `--seal-wait`. Reading
such files again in spite of the flag would buy saved chunks again from every honest publisher whose seal is late.

**Test.** `TestNoMixIsMadeHoweverLateTheSeal`, for both commands, with `--seal-wait 0s`. 0790001 takes the second release unsealed
in both.

**Tried.** Only waiting for `--seal-wait`. That put the mix off, and left `get` as it was.
