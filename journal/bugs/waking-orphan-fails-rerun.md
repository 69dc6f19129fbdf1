# A rerun of `stage` failed with "in use" when the last run's peer woke up to stop

**Found by** a model tester, on `mete stage`.

**How it showed.** The peers were frozen, `stage` was killed and run again, and they thawed. All ten hosts failed.

**Cause.** A peer showed that its run was alive after any read of its input, though that gave only old heartbeats, or
the input's end. The new peer then stopped waiting for it.

**Fix.** Only input that comes one to three seconds after the last counts for that, as a live run's heartbeats do.

**Cost.** A pause of under three seconds can still pass for a live run, if the kill and the new launch both fit in it.

**Test.** `TestANewRunWaitsForAPeerThatWakesToStop`.
