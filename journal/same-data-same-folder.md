# The same data stays in the same folder

**Problem.** A new roster, rule or seal makes a new job, and each job had a folder, to which `current` moved. Keeping them all [filled memory](bugs/roster-changes-pile-up.md). Keeping the first and the last few
took the files from a program that had done `cd -P current`: in the outside checks, after three nodes had joined.

| Option | Outcome |
|---|---|
| Serve the new job from the old folder, as `get` does | Taken, but not enough. The size of a piece follows the size of the fleet, and roots follow the rule, so many changes need other records |
| Keep every folder, and drop only its records | On paper. Folders still grow with each change, by an entry for each file |
| Put a link in the place of a pruned folder | On paper. It saves paths, but not a working directory or an open folder |
| Ask `/proc` who uses a folder | On paper. It misses other users, containers, NFS clients and paths held in variables |
| Do not move `current` if the new folder holds the same | Taken |

**Rule.** No folder that `current` has led to is pruned while its release is among the last `--keep`. A job that needs its own folder, and ends with the listing and digest of the version in use, leaves `current` alone once that
version has been read and found intact. Its folder is a standby: it serves the fleet, and goes after the next job. If the version in use is removed, or is found damaged (it is read once in `--scrub`, and after each repair), `current` moves to the standby.
A seal that brings modes, links or hidden files does need a new folder in use. The two then count as one release.

**Result.** Twelve changes of roster, seed, rule and seal under `--keep 1` leave at most two folders, and every program keeps its files (`TestNewTermsForTheSameDataCostNoJobItsFiles`).

**Wrong at first.** The hook's own files counted as damage, so with a hook the link moved and the folders piled up again. And stale checksums were compared with the record of the folder in use, which a standby leaves old.
For the same reason the release after a new member got no deltas, until the standby became their base (`TestTheReleaseAfterANewMemberStillTravelsAsDeltas`).

**Cost.** One more read of the local copy for each standby. Folders that 991d55c left stay until their release is pruned. A publisher who takes such a seal away and puts it back adds a folder each time, until the next release.

## The wait for a change to settle

The same confusion made a new roster count as a change in the vault: it began `--settle` again, doubled the wait, and blamed the vault. Now only the listing and the seal have to stand still. New terms for a release that
is being synced start at once, and a roster that cannot be read for a moment does not reset the wait (`TestARosterThatKeepsChangingHoldsUpNoSync`).
