# The wait timed out on many datasets

**Showed.** With 30 current datasets, `--wait 20s` took 60 s and exited with 3.

**Found by.** A model tester.

**Cause.** The datasets were awaited in turn, at two seconds each.

**Fix.** All are refreshed at once, under one deadline, and must pass in the same round. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestWaitCoversAllDatasetsAtOnce`.
