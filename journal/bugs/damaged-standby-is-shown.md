# An agent switched to a damaged standby

The outside promise check found this in one fleet of 101 (seed 429165055). It was there at 3ef53098 too.

With hard links, a [standby](../same-data-same-folder.md) shares its files with the version in use. Somebody truncated one. The agent found the version in use damaged, switched to the standby and
reported `switched`, though that had the same damaged file. The node's scrub repaired it a second later. No download was wrong.

The missing rule is that a switch rests on a fresh reading of what it switches to. There were three ways to switch long after `done`: on damage, on the removal of the version in use, and on the removal of the link.
All now read the standby first. `TestAnAgentNeverSwitchesToADamagedStandby` holds the last two, and failed before. The first depends on which of two scrubs comes first, and was tried by hand.
