# A Google token that lapsed early ended the sync

**Found by** a model tester, on the cloud connectors.

**How it showed.** The issuer's answer took 15 s. When that token lapsed, `get` exited on a 401 and asked for no new
one.

**Cause.** The library counts a token's life from its arrival, and nothing could make it drop one.

**Fix.** A 401 replaces the supply of tokens. It is final only for a supply that followed a refusal, and of which the
store has taken no token. Wrong credentials cost one more token and one more request.

**Test.** `TestOnlyTheRefusalOfANewTokenIsFinal` in internal/source/gcs.
