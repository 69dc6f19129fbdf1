# An authority that had been renewed was still trusted after its removal

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** An operator renews a CA's certificate, with the same key, and runs `mete fleet trust ca.pem` again.
Later `mete fleet trust --remove ca.pem` succeeds, but every certificate of that CA is still admitted. The renewal
itself also admitted every name if it gave no pattern, and narrower patterns had no effect.

**Cause.** `Trust` and `Distrust` compared whole certificates, so a renewal was a second entry. But a chain is checked
against a key and a subject, and holds under both entries.

**Fix.** `Trust` replaces the entries that have the same key and subject, and keeps their patterns unless it is given
others. `Distrust` removes every entry that has the key, under any subject. A CA with a new key is another authority,
since a rotation needs both for a while, so the list of authorities now shows each one's key.

**Cost.** After a renewal, followers get no deltas against the version from before it.

**Test.** `TestAnAuthorityIsTheSameOnceRenewed` in internal/fleet.
