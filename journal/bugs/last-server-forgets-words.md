# A last server that had repaired its copy left a member that was restarting

**Showed.** Four of six had given their word and left. The fifth served a reinstalled sixth, and repaired a flipped bit of its own meanwhile. When the sixth was down for 45 s, it left too.

**Found by.** A tester of the promises.

**Cause.** Members that left after their word [count as gone only late](refilled-peer-never-exits.md). But a peer that has been unready asks for every word again, and so forgot who those were.

**Fix.** It remembers who has given its word in this run.

**Cost.** A peer that repairs its copy just as the fleet leaves exits after ten minutes, not 30 s.

**Left.** A last server that is restarted knows no words. That was mended later: [restarted-last-server-leaves](restarted-last-server-leaves.md).

**Test.** `TestTheLastServerStaysThoughItHasRepairedItsCopy`, which fails without the fix.
