# Status leads with the answer

**Problem.** With a whole fleet stuck on a bad release, the largest figures on the page were "100%", "0.01 shares" and "65 chunks". One dead member of 800 failed every `--wait`.

**What it shows.** The release, its age, four counts and the cost come first. The fourteen states stay below them. "Behind" is whatever is left over, so a new state cannot go uncounted.
The cost is in bytes and requests, since a node knows no prices.

**A wait could succeed too soon.** It compared jobs, and two moves of the pointer can make the same job: the end of a roll-out, or a second name for the same files.
The agent that had checked the vault switched, and the rest counted as done before they had seen the pointer. Reports now carry the pointer's serial, and a node that differs from most is astray.
Taking the highest serial would have let one liar hold every wait. The majority is enough, because the agent that checks must itself be among it.

**`--tolerate` covers members.** It waives nodes, and never the checks of the vault. `TestALyingFollowerMovesNoTotalAndCanBeTolerated` asserted that a member is never tolerated, and now checks counts and percentages on both sides of the limit.
It also covers a node that has rejected the release. Every node runs the test in a roll-out, so a bad release still fails the wait.

**Followers with jobs of their own** are matched by the seal's table and the release's name. Outside a repository the table does not show a rename, so each such agent must check the vault itself.

**Seen and not changed.** A wait takes two rounds of `--refresh` at least, which is four seconds for a fleet that needs a tenth of one.
