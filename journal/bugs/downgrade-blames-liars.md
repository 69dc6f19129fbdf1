# After a step back to d013375, agents said that too many peers lie

**Showed.** Seven honest agents failed for good, each with "a quorum vouched for wrong bytes".

**Found by.** An outside test of 0790001.

**Cause.** The meaning of a root had changed, and the old build skipped the field that said so.

**Fix.** A record whose roots that build would misread is written in a list, which it cannot parse. That is one of several
files, under the quorum or checksum rule.

**Cost.** 0790001 cannot parse those records either, so a step back to it reads such a tree again. Records that 0790001
itself wrote are beyond help.

**Test.** `TestAnEarlyReleaseCannotParseARecordThatItWouldMisread`, which fails without the list.
