package gossip

// In a job that is verify.View.Attested, members need no claims of each other. They begin to sign when
// a follower calls, or when another member's claims show that one has. Until then they pay nothing for followers.

// attestSlice bounds the pieces that one Tick looks at.
const attestSlice = 1024

// usesClaims reports whether claims and endorsements are worth making and fetching.
func (g *Gossip) usesClaims() bool {
	return g.job.Rule.Signed() || g.View.Attested() && (g.attesting || g.Links.MetFollowers())
}

// attest claims the pieces that nobody has, if this member read them or comes first among their live readers.
func (g *Gossip) attest() {
	v := g.View
	if !v.Attested() || v.Follows() || !g.usesClaims() || v.Complete() && v.Endorsed() {
		return
	}
	for n, slice := min(v.Pieces(), attestSlice), v.Slice(); n > 0 && !slice.Spent(); n-- {
		g.attested = (g.attested + 1) % v.Pieces()
		if i := g.attested; v.Good().Has(i) && len(v.Ledger.Tallies(i)) == 0 && !g.claimed.Has(i) && (v.Own(i) || g.Leads(i)) {
			g.Claim(i)
		}
	}
}
