# The promises, checked with releases, holds and `--fresh`

A model tester who wrote none of the code extended the outside check of the promises, and ran it and the other outside checks as changes landed.
[outside-checks.patch](outside-checks.patch) has the extension and every port. Apply it with `patch -p1` in a copy of the folder that holds those checks.

## The extension

**Problem.** The check knew nothing of repositories, holds or `--fresh`. The audit's [seasons](seasons.md) play releases, but have no power cuts, full disks, `saved` events or bounds on reads.

| Option | Verdict |
|---|---|
| Add those to the seasons | It would write the check's forty rules a second time |
| Draw the new features in the check's existing fleets | It would change the workload of every old seed |
| A third mode, `--only managed`, that extends the existing fleets and their judge | Chosen. All the old rules then apply to a release from a repository, and the two old modes draw what they drew before |

The vault names each read of a repository's object by the file that has those bytes, which it takes from the release's index. The list of promises gains P140 to P150.
Five of those have a rule of their own, and the self-test catches all 113 planted violations, of which 14 are new.

## Second readings

| Change | Verdict |
|---|---|
| `TestHelpShowsTheCommonFlagsAndHelpAllHidesNone` for `TestHelpShowsTenCommonFlagsFirstAndHidesNone` | Accepted. It counts both lists exactly, and runs the real flags. The cap of ten common flags became sixteen on purpose |
| `regionalCredit` in the simulator's bound | Accepted. It is 0 without `--regional-copy`, and states the core's formula again from the job and the members' places alone |
| The removal of the planted bug "a lone member feeds its zone alone" | **Refused.** The scheduler does not make up for that bug. With 6 members, 2 regions, 3 zones and 90 followers it takes 1.64 to 1.80 floors, against 1.28 to 1.29 (seeds 1 to 3). The test's own shape hid it, at 1.27 to 1.34 against a limit of 1.5 |
| 2f3d3819 and 73d03d89 | Accepted. Bytes from the vault count as gain only while they flow, so a stalled version is still given up. Neither commit adds a test |
| 05865751 | Accepted. Its one changed row is stricter, and it adds another. The rule for a starved machine has no test of its own |
| `stopAt` in the tests of `publish` | Accepted. The assertions are the same, and the test's premise that two uploads are complete is now true |
