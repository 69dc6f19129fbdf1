# Evidence that is tied to a job

Where peers may lie and there is no seal, all that a member signs is signed for one job. Three hangs came of that: a node had the right bytes, or could get them, and lacked words that counted in its own job.
One rule for all three was proposed: sign for the data, and not for the job. Each case turned out to need something else.

| Case | What was done | Cost |
|---|---|---|
| [A follower cannot check a rumoured digest](bugs/full-follower-awaits-gone-members.md) | Claims carry 8 bytes of the digest. No done message could help, since the follower is cut off before any exists. | 8 bytes a claim, for such files only |
| [Mirrors split a fleet](bugs/mirrors-mtimes-split-fleet.md) | The nodes move to one job, on terms that liars cannot meet. What they sign is unchanged. | That job reports no liars |
| [A follower starts under a new roster](bugs/new-roster-strands-last-followers.md) | Nothing. | It still waits |

A done message for the data fails in the last case for two reasons.
It endorses the roots of pieces, and the size of a piece depends on the number of members, so the old list says nothing that a follower of the new job could check piece by piece.
And an honest member's word is only as good as the declaration under which it finished, so the message would have to name that too, and the hearer to compare the two.
