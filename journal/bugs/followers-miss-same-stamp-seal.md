# Followers were not moved by a new seal with the old one's mtime and size

**Found by** a model tester, on the main job.

**How it showed.** Behind nginx, two followers showed the old release three minutes after all members had switched.

**Cause.** A notification names the page that differs, and none did. Members learn of such a seal by meeting a
stranger, but nobody calls an idle follower.

**Fix.** Word that another agent has started now prompts an idle follower to check a seal that is in doubt, as a stranger would.

**Cost.** A chunk or two for such a check, as when a member restarts. A follower that misses the word, or gets it within
five seconds of its own last look, waits for its hourly check.

**Test.** `TestAFollowerChecksADoubtfulSealWhenAMemberStartsOnAVaultThatLooksTheSame`.
