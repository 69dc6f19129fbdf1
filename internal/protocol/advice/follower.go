package advice

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/protocol/verify"
)

// A Follower stands in for the Advisor at a node that reads nothing. It suspects nobody, and pulls whatever a member stands behind.
type Follower struct {
	view           *verify.View
	pullable, none bitset.Set
}

// NewFollower returns the advice for a follower.
func NewFollower(view *verify.View) *Follower {
	return &Follower{view: view, pullable: bitset.New(view.Pieces()), none: bitset.New(view.Pieces())}
}

// Changed follows a change to a piece, or to its claims.
func (f *Follower) Changed(i int) {
	v := f.view
	leading, _ := v.Ledger.Leading(i)
	f.pullable.Put(i, !v.Job.Declaration.Byzantine || v.Sure(i) || leading != nil)
}

// A follower has no reads to plan.

func (f *Follower) SetTime(time.Duration, bool) {}
func (f *Follower) Tick()                       {}
func (f *Follower) CatchUp()                    {}
func (f *Follower) Resume()                     {}
func (f *Follower) PieceRead(int)               {}
func (f *Follower) Inherit(int)                 {}
func (f *Follower) Signed(int)                  {}
func (f *Follower) Leads(int) bool              { return false }
func (f *Follower) Depth() int                  { return 1 }

// The rest implements swarm.Advice.

func (f *Follower) Suspect(int) bool                       { return false }
func (f *Follower) CutOff() bool                           { return false }
func (f *Follower) Stalled() bool                          { return false }
func (f *Follower) Duties() int                            { return 0 }
func (f *Follower) Pullable() bitset.Set                   { return f.pullable }
func (f *Follower) Urgent() bitset.Set                     { return f.none }
func (f *Follower) Credible(i int, root dataset.Hash) bool { return f.view.Backed(i, root) }
func (f *Follower) Excess(time.Duration) int               { return 0 }
func (f *Follower) Shed(int) []int                         { return nil }
func (f *Follower) Reclaim([]int)                          {}
func (f *Follower) Adopt([]int) bool                       { return false }
func (f *Follower) Reading() bool                          { return false }
