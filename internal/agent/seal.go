package agent

import (
	"math/rand/v2"
	"time"

	"mete/internal/dataset"
	"mete/internal/node"
	"mete/internal/source"
)

// A sealCheck is for a seal whose sign may stay the same though a listing would not: one that was
// refused or damaged, or whose successor may have its ETag. It is zero for any other.
type sealCheck struct {
	watch *node.SealWatch
	due   time.Time
	gap   backoff
}

// doubtSeal starts the checks that a new listing's seal needs. sign is the seal's page.
func (a *agent) doubtSeal(l node.Listing, sign source.Page) {
	missed := !l.SealFile.Seal && sign.Sum != dataset.Hash{}
	if !missed && !l.SealWatch.InDoubt() {
		return
	}
	a.sealCheck = sealCheck{watch: l.SealWatch, gap: backoff(a.Every)}
	if l.Seal != nil { // nothing waits for another
		a.sealCheck.gap = backoff(a.longestSealGap()/2 + rand.N(a.longestSealGap()/2))
	}
	a.putOffSealCheck()
}

// longestSealGap grows with the fleet, as a check is billed, and the first agent to find a new seal prompts the others.
func (a *agent) longestSealGap() time.Duration {
	return a.Every * time.Duration(min(max(longestBackoff, len(a.roster.Peers)), int(maxGap/a.Every)+1))
}

// maxGap keeps a very slow pace from overflowing.
const maxGap = 365 * 24 * time.Hour

func (a *agent) putOffSealCheck() {
	a.sealCheck.due = time.Now().Add(a.sealCheck.gap.next(a.Every, a.longestSealGap()))
}

// resealed brings on a look, which starts the checks anew.
func (a *agent) resealed() {
	a.sealCheck = sealCheck{}
	a.raise(&a.signAlarm)
}

// billed has the reads of a seal count with those of the version that was begun last.
func (s *shelf) billed(t node.Terms) node.Terms {
	t.LastOut = func() string { return s.path(s.latest()) }
	return t
}
