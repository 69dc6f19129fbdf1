# On S3, one wrong answer for the seal left a copy without its links

**Showed.** The seal's `HEAD` got a 404 that passed, or a maintenance page with status 200. A fresh peer said done, without the seal's links and modes.

**Found by.** A tester of the connectors, by reading, and then the test below.

**Cause.** That answer was taken to mean that there is no seal, though S3 had just listed one.

**Fix.** A seal that is listed must be read. If it is not, the look is made three times, and then fails unless `--skip-unfit-seal` is given.
On S3 that also mends what is left of [passing-refusal-hides-seal](passing-refusal-hides-seal.md).

**Cost.** No request. A reader whom a policy denies a seal that is there needs that flag. So does one whose store still lists a seal that has been removed, until that ends.

**Test.** All three cases of `TestASealThatS3ListsIsNotDoneWithout` fail without the fix.
