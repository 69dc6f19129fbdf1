# In a small fleet, repeats took a member past its ceiling

**Showed.** With one of three members down and some slow answers, the other two read 825 to 919 chunks under a ceiling of 800.

**Found by** a model tester, at e4c7020e.

**Cause.** The ceiling is cut down to one copy of the data, as if no chunk were read twice. Repeats were paid from the credit, which can be more than that.

**Fix.** Under such a ceiling, a repeat must fit beside all that the member has read and all that it still lacks. So it can spend only what other peers have spared it.
To raise the ceiling instead would have raised every small fleet's quote, for the sake of speed alone.

**Cost.** A member of a small fleet repeats nothing until it has pieces from others. A request that stays silent is still given up after 20 s.

**Test.** `TestRepeatsKeepToACeilingOfOneCopy`.
