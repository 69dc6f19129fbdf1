# A version that was fetched again was in use before --prepare had passed it

**Showed.** The current version was deleted. While the command ran again, and after it had failed, `current` and `mete run` gave that folder to jobs.

**Found by.** A model tester.

**Cause.** The version came back under its old name, to which the links still led.

**Fix.** The agent removes `current` and `releases/NAME.json` before it makes the version again, and the usual switch puts them back. `mete run` looks for the mark under every name.

**Test.** `TestNoNameLeadsToAVersionThatIsFetchedAgainUntilItHasPassed`.
