# `--wait` passed over a paused node

**Showed.** With no roster it exited with 0 while one agent showed the old release.

**Found by.** A model tester, on what the manual admitted.

**Cause.** A silent node was taken to have gone.

**Fix.** A node that was heard from within an hour counts unless its port refuses, and the count is held to `--members`. An agent also looks at `current` whenever it is asked, and a fleet of `get`s is refused.

**Cost.** A node that has vanished or cannot be called needs `--tolerate`.

**Test.** `TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease`. `TestWaitRefusesAFleetOfGets` replaces `TestStatusWaitsForGetsThatLinger`, which asserted a success with no check of the vault. For the same reason `TestALyingFollowerMovesNoTotalAndCanBeTolerated` now asks only about stragglers.
