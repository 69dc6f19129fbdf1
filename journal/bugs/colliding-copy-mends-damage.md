# Damage was mended with another version's bytes that had the same XXH3

**Showed.** Under the crash rule, an agent mended a damaged piece from a kept version whose bytes there collided with the right ones, and showed the blend.

**Found by** listing the ways into a copy.

**Cause.** `mendLocally` went by the root alone.

**Fix.** Under that rule the bytes must also give the piece's part of the digest, or lie in a file with the same recorded digest. Otherwise the piece is fetched again.

**Test.** `TestDamageIsNotMendedFromAnotherVersionsBytes`.
