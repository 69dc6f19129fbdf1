# An agent whose vault never stood still showed as done

**Showed.** One file changed more often than `--settle`, so no release was taken. The state was `done`, and there was no warning or event.

**Found by.** A tester of the agent.

**Cause.** A wait for stillness counted as a look that had gone well.

**Fix.** From the second change in a row the agent is `postponed`, and says why.

**Cost.** An upload with no marker that outlasts `--settle` gives one `postponed` event, as one with a marker does.

**Test.** `TestAnAgentWhoseVaultNeverStandsStillIsPostponed`, which fails without the fix.
