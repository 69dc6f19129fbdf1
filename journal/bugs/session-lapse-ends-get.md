# A sync that outlasted its role's session ended as denied

**Showed.** MinIO lay behind a throttle that queued requests, and the keys came from a role. After fifteen minutes every `get` exited with 1.

**Found by.** A tester of the vault's clients.

**Cause.** A request was signed before the session ended, and arrived after. Only the code `ExpiredToken` was forgiven, which MinIO does not give there, and no `HEAD` can.

**Fix.** A denial may pass if the keys that signed its request have lapsed, by this peer's clock or the vault's. They are then renewed.

**Cost.** None.

**Test.** `TestASessionThatLapsesIsRenewed`, which fails without the fix.
