# A version that was never shown outranked the one in use

**Showed.** After a stop just before a switch, `--keep 2` pruned the folder that `current` had just left.

**Found by.** A model tester, on agents over many releases.

**Cause.** Versions were ranked by serial number.

**Fix.** Each switch notes the version that it leaves and the one that it shows, and pruning goes by that order. With no note, the versions up to the one in use count as shown.

**Cost.** Two small synced writes for each switch.

**Test.** A row of `TestAnAgentKeepsTheReleasesThatWereLastInUse`.
