package adversary

const (
	needles    = 4  // pieces that are forged in earnest
	decoyRanks = 12 // a claim further down the order than this starts no dispute
)

// bury forges the pieces that the liars hold best, so that the checksum fails.
// Wherever else a liar has an early turn it signs junk, and each of those disputes
// must be chased too. It tells visitors the same, and that the seal is wrong.
func bury(l *liar) {
	l.forge(l.leads(l.weak(needles)))
	l.oblige(l.ranked(l.self, 1)) // so that the file fills, and the mismatch comes soon
	l.claim(l.ranked(l.self, max(decoyRanks, l.quorum)), l.junk)
	l.host(l.asClaimed, true)
}
