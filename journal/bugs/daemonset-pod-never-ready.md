# No pod of the DaemonSets became ready

**Showed.** The probe's port refused the kubelet.

**Found by.** A model tester.

**Cause.** `:7948` listens only on 127.0.0.1, and the tests replaced that very string.

**Fix.** The manifests give `0.0.0.0:7948`. The tests replace only the number, and probe at another address. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheDaemonSetWorksAsWritten`, and its twin with a roster.
