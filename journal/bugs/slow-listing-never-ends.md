# A slow HEAD or listing was given up and begun again for ever

**Showed.** A HEAD that took 33 s was given up 17 times in a row, and a listing that flowed at 4 kB/s was cut off after two
minutes each time.

**Found by.** An outside test of 0790001.

**Cause.** Requests that read no chunk had a fixed limit on their whole time.

**Fix.** They now have the watchdog that reads have, on S3 too (`source/patience.go`). It gives up on silence only, after 30 s,
and allows the same request twice as long each time, without limit. A silence that ends in an answer teaches later requests.

**Cost.** After one slow answer, a request that hangs is noticed later.

**Test.** `TestNoVaultIsTooSlowToList`; 0790001 has no listing after 60 attempts. `TestARequestThatHangsIsMadeAgain` guards the
other side.

**Tried.** Doubling one limit for all of a web server's requests. That still cut off a listing that flowed, and left out S3.
