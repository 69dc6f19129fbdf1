# A lone member could forge its followers' copies

**Showed.** Two followers said done with its forgery.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** The declared liar was rounded away for a roster of one.

**Fix.** If that roster admits followers and a file has no hash, all read directly. Copies made the old way are not trusted later.

**Cost.** Each such follower reads the whole dataset.

**Test.** `TestALoneMemberMayLieToItsFollowers`.
