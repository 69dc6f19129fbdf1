# Planted bugs that survived other changes, and a test that raced

Changes to leaving and to seats made three planted bugs miss their tests. Each still did harm, so none was dropped.

| Planted bug | Why it survived | Now caught by |
|---|---|---|
| A latecomer follows those that it has let go | Another partner now stays too, and covered for it | A new night, in which that partner dies |
| A wrong seal forgotten | The one sealed night of its test no longer needed the record. The next seed still stalled without it | A unit test, which no schedule can spoil. The old test stays |
| A dead member keeps its seat | The night now ends, in 153 s for a limit of 40. The test failed, with another message | The same test |

`TestThreeNights/seal` failed once under the race detector, at a load of 300. The test's vault holds every read after the hundredth, and the test then waits for five agents to start the third version.
One came after the hundredth, so its read of the seal was held, and it could not start. That is the test's fault. The vault now lets reads of the seal through there, as if it were any other rule's night. No limit changed.

## A command that outlived `stage`

An outside tester killed `mete stage ... -- COMMAND`. The hosts dropped their holds, the command went on, and another run replaced the copy under it.
The command is now tied to `stage` as the launchers are. Processes that it has started are not: the agent's guard would reach those, but it takes the command away from the terminal.

## Open

- `mete-lab sim --seed 740001502`, also at 3ef53098: a finished peer that was cut off for a minute stays for one that finished and died, while a third is paused for good. Its copy is done, and only its exit waits. It has [since been mended](small-faults-of-fleets.md).
- An unfinished copy of 991d55c that was begun under `--faults crash`, and resumed under `--faults byzantine` with hashed parts, read up to 154 of its own saved chunks again. With unchanged flags it reads none.
