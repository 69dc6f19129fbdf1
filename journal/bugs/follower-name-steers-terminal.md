# A follower's name could steer the operator's terminal

**Showed.** `mete status` printed a certificate's name as it was, with commands to clear the screen and set the clipboard, and false `Held` and `Digest` lines.

**Found by.** A model tester, on the guards.

**Cause.** Every field of a report was cleaned, but the name comes from the handshake.

**Fix.** `admit`, through which every name comes, writes all but plain characters as `%XX`. A long name ends in a hash where it is cut. `mete fleet deny` matches the name as shown, which it did not for a cut name. Refusing such certificates was the other way, but URIs of over 200 characters are in honest use.

A pattern for hosts also matched the end of a URI's path. It no longer admits one, though it still denies one.

**Cost.** A roster that admits URIs by a pattern with no `:` or `/` must be edited.

**Test.** `TestAFollowersNameIsPlainTextThatDenyTakes` and `TestAPatternForHostsAdmitsNoURI`, which fail without the fix.
