package advice

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// A Follower stands in for the Advisor at a node that reads nothing. It pulls whatever a member stands behind.
type Follower struct {
	view           *verify.View
	pullable, none bitset.Set

	now    time.Duration
	signed []time.Duration // by member: when its last batch of claims came
	swept  int             // the piece that Tick last looked at
}

const (
	sweepSlice = 256             // pieces that one Tick looks at
	signingGap = 8 * time.Second // after which a member is taken to have stopped signing
)

// NewFollower returns the advice for a follower.
func NewFollower(view *verify.View) *Follower {
	return &Follower{view: view, pullable: bitset.New(view.Pieces()), none: bitset.New(view.Pieces()), signed: make([]time.Duration, view.Job.Peers)}
}

// SetTime comes before each event.
func (f *Follower) SetTime(now time.Duration, _ bool) { f.now = now }

// Signed follows each batch of claims.
func (f *Follower) Signed(peer int) { f.signed[peer] = f.now }

// Tick looks again at some of the pieces whose claims were out of turn.
func (f *Follower) Tick() {
	v := f.view
	for n, slice := min(v.Pieces(), sweepSlice), v.Slice(); n > 0 && v.Job.Rule == job.Checksum && !v.Complete() && !slice.Spent(); n-- {
		if f.swept = (f.swept + 1) % v.Pieces(); !f.pullable.Has(f.swept) {
			f.Changed(f.swept)
		}
	}
}

// Changed follows a change to a piece, or to its claims.
func (f *Follower) Changed(i int) {
	v := f.view
	leading, _ := v.Ledger.Leading(i)
	f.pullable.Put(i, !v.Job.Declaration.Byzantine || v.Sure(i) || leading != nil && f.claimedInTurn(i, nil))
}

// Credible reports whether bytes with this root are worth storing as a piece.
func (f *Follower) Credible(i int, root dataset.Hash) bool {
	return f.view.Backed(i, root) && (f.view.Sure(i) || f.claimedInTurn(i, &root))
}

// claimedInTurn is the Advisor's, for a node that hears of no convictions. The turn is that of the first reader that has
// claimed the piece, or is still signing. After a claim the next has a turn too, since the members may have caught the first lying.
// So has its reader in the first pass, which runs beside the download.
func (f *Follower) claimedInTurn(i int, root *dataset.Hash) bool {
	v, turns := f.view, 2
	if !v.Provisional(i) || isFor(v.Ledger.VoteOf(i, v.Order.PassReader(i, 1)), root) {
		return true
	}
	for _, peer := range v.Order.Readers(i) {
		switch t := v.Ledger.VoteOf(i, peer); {
		case v.Ledger.Exposed(peer), t == nil && f.now-f.signed[peer] > signingGap:
		case t == nil:
			return false
		case root == nil || t.Root == *root:
			return true
		default:
			if turns--; turns == 0 {
				return false
			}
		}
	}
	return false
}

// A follower has no reads to plan.

func (f *Follower) CatchUp()       {}
func (f *Follower) Resume()        {}
func (f *Follower) PieceRead(int)  {}
func (f *Follower) Inherit(int)    {}
func (f *Follower) Leads(int) bool { return false }
func (f *Follower) Depth() int     { return 1 }

// The rest implements swarm.Advice.

func (f *Follower) Suspect(int) bool     { return false }
func (f *Follower) CutOff() bool         { return false }
func (f *Follower) Stalled() bool        { return false }
func (f *Follower) Duties() int          { return 0 }
func (f *Follower) Pullable() bitset.Set { return f.pullable }
func (f *Follower) Urgent() bitset.Set   { return f.none }
func (f *Follower) Shed(int) []int       { return nil }
func (f *Follower) Reclaim([]int)        {}
func (f *Follower) Adopt([]int) bool     { return false }
