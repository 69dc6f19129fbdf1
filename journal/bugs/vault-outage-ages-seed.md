# An outage of the vault at the start of a night made the seed old (open in part)

**Showed.** 64 honest peers under the quorum rule started at once on a new seed. The vault was down for longer than `--seed-life`. When it was back, each took the seed for old, and none finished.

**Found by.** A tester of the core. It came with [known-readers-forge-copy](known-readers-forge-copy.md).

**Cause.** The seed's age was taken once the job was known, which is after the listing and the handover.

**Fix.** It is taken as of when the run began, or the agent began the look that led to the job. That does not hold for a job that follows a `done`, for an agent's later attempts, or for its second version under one seed.

**Cost.** Liars have the time of the outage too, as they [always had](liars-move-in-mid-night.md) if it began a second after the listing.

**Left.** If more than f peers start after the seed's life, or are restarted after it before the vault has ever answered, the fleet waits for a new seed. To go on as under a fresh one would admit a forgery.
To read for ℓ+1 votes unasked [was tried](known-readers-forge-copy.md), and multiplies the bill; `--overdraft` lets a peer read on.

**Test.** `TestAnOutageBeforeTheFirstListingDoesNotAgeTheSeed` fails without the fix. `TestAFleetThatStartsLateFinishes` is expected to fail.
