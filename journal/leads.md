# Leads that were followed, and not mended

**A vault whose clock is over `--seed-life` fast makes every seed old.** A peer judges by the later of its own clock and the vault's, and
cannot tell a fast vault from its own slow clock, which would admit a forgery. So it waits, reads next to nothing, and warns with both clocks and
the two ways out. No copy is wrong. A mend would need a third clock that can be trusted, or `mete fleet seed` to date its line by the vault,
which it does not contact. This is from reading the code; it was not run.

**A forgery in a copy that 0790001 made may be inherited.** That release's quorums rested on reader orders that liars could know. Its
unfinished jobs are no longer believed if they were [refuted, or the roster has changed](bug-refuted-job-is-inherited.md). Any other record looks
like a sound night's, forged or not, and only a hash or a second download can tell. To distrust them all would buy every unhashed copy again at
the upgrade. Whoever doubts one can give `--checksums`, publish a seal, or raise `--liars` for a night.

**A vault that denies every name with a dot hides its seal from a fresh peer,** and [answers as one with no seal does](bug-denied-seal-drops-hidden.md).
