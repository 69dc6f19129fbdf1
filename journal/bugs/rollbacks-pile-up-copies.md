# Each return to a kept release added a full copy

**Showed.** Six returns left 8.1 copies under `--keep 2`.

**Found by.** A model tester, on agents over many releases.

**Cause.** Each return got a new folder, copied from the newest version, and all the folders of a release counted as one.

**Fix.** A kept folder of the same data is the first donor, so its files are shared. If it is intact, clean and as private, `current` returns to it. A release keeps the folders of its last `--keep` returns only.

**Cost.** The kept folder is read once before the switch.

**Test.** A row of `TestAnAgentKeepsTheReleasesThatWereLastInUse`.
