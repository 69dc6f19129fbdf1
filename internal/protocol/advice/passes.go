package advice

import (
	"math"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
)

// Under the checksum rule one reader of each piece is enough, until the checksum fails. Each peer that
// sees it fail then makes passes: in pass j it reads and signs the lane in which it has rank j. An honest
// reader contradicts the forger, gossip finds the forgery, and only that piece moves again.
//
// Nobody is replaced in a pass. One that is silent may yet sign a forgery,
// so that would not shorten the run of liars at the head of a lane.
type passes struct {
	pass   int           // the last that has been begun; 0 before a mismatch
	opened time.Duration // when that was
	ended  time.Duration // when its reads had ended, here and for most of the fleet
	quiet  time.Duration // since when none of its claims or repairs has been awaited

	convicts int
	fell     time.Duration // when the last of them did

	look look
}

// disputeTime is for the evidence that a pass has found to catch up with its claims.
const disputeTime = 2 * time.Second

// lateTurns is how many readers of a piece are believed in the second half of the download. What is missing by
// then has often been read in the place of a liar, and junk from the liars in between must not hide that.
const lateTurns = 8

// Passes is how many this peer has begun.
func (a *Advisor) Passes() int { return a.pass }

// UsualRun is the longest run of liars at the head of any lane, on most nights. A forgery can last so many passes.
func UsualRun(j *job.Job) int {
	lanes := float64(max(min(j.Peers, j.Layout.Pieces()), 1))
	return min(max(int(math.Log(lanes)/math.Log(float64(j.Peers)/float64(j.Liars))), 1), j.Liars)
}

// updatePasses begins all but the last of those at once, since a match ends them. Each later one waits for the
// one before to have had its effect. Liars can draw that out, so it waits for claims only
// half as long again as most took, for disputes a patience, for repairs two, for convictions five, and for one hash.
func (a *Advisor) updatePasses() {
	v := a.View
	if a.job.Rule != job.Checksum || !v.Doubting() {
		return
	}
	atOnce := max(UsualRun(a.job)-1, 1)
	left, whole := a.outstanding()
	if !whole {
		return
	}
	waited := a.now - a.ended
	// Junk can feign a dispute. However slow the fleet, that must not last until the backstop reads all the junk.
	within := func(patiences time.Duration) bool {
		return waited < min(patiences*a.patience(), (patiences+1)*max(a.Patience, time.Second))
	}
	if convicts := v.Ledger.Convicts(); convicts != a.convicts {
		a.convicts, a.fell = convicts, a.now
	}
	if left.claims || left.disputes || left.repairs {
		a.quiet = a.now
	}
	switch {
	case a.pass == 0:
		a.begin(atOnce)
	case left.reads || left.fleet:
		a.ended, a.quiet = a.now, a.now
	case v.Hashing(), left.disputes && within(1), left.repairs && within(2):
	case a.now-a.fell < a.patience() && within(5): // the next liar of a run may be forging the same piece
	case a.now-a.quiet < disputeTime && waited < min(disputeTime+a.lag+(a.ended-a.opened)/2, a.patience()):
	case a.pass < min(2*UsualRun(a.job)+3, a.job.Peers-1):
		a.begin(a.pass + 1)
	case a.pass < a.job.Peers-1:
		// Hardly any run is that long. The checksum is probably wrong, and it takes a quorum to say so, at the gate's pace.
		a.begin(a.job.Peers - 1)
	}
}

func (a *Advisor) begin(pass int) {
	a.pass, a.opened, a.ended, a.quiet, a.stale = pass, a.now, a.now, a.now, true
}

// A remainder is what the passes so far have left to do.
type remainder struct {
	reads    bool // this peer's own
	fleet    bool // more have yet to sign than can be faulty. They may have matched, so a few victims go no further
	claims   bool // some that are not suspect have yet to sign
	disputes bool // a reader has signed another root than the one held
	repairs  bool // a forgery has been found, and is still held
}

// A look for the remainder takes several steps, in a large job.
type look struct {
	next    int // piece
	left    remainder
	debtors bitset.Set // nil until it has met a piece that is doubted
}

// outstanding goes on with the look, and reports whether that has ended it.
func (a *Advisor) outstanding() (_ remainder, whole bool) {
	v, lanes, l := a.View, a.View.Order.Lanes, &a.look
	left := &l.left
	for end := min(l.next+2*workPerStep/workPerPiece, v.Pieces()); l.next < end; l.next++ {
		i := l.next
		if v.Good().Has(i) || !v.Provisional(i) || !v.Doubted(i) {
			continue
		}
		if l.debtors == nil {
			l.debtors = bitset.New(a.job.Peers)
		}
		if reader := lanes.Reader(lanes.Of(i), a.pass); !v.Sure(i) && v.Ledger.VoteOf(i, reader) == nil {
			l.debtors.Add(reader)
			left.claims = left.claims || !a.Suspect(reader)
		}
		_, mine := a.inPass(i)
		left.reads = left.reads || mine && v.Readable(i)
		left.disputes = left.disputes || a.contradicted(i)
		left.repairs = left.repairs || v.Wanted().Has(i) || v.Busy(i)
		// Liars that only vouch for the bytes held cannot be convicted, so nothing but a read of them helps.
		if _, signed := v.Ledger.Signer(v.Ledger.Tally(i, v.Root(i))); !signed && !v.Wanted().Has(i) && v.Disputed(i) {
			left.repairs = true
			a.Account.Expose(i)
		}
	}
	if l.next < v.Pieces() {
		return remainder{}, false
	}
	left.fleet = l.debtors == nil || l.debtors.Count(0, a.job.Peers) > a.job.Faulty+(a.job.Peers-a.job.Faulty)/8
	found := *left
	*l = look{}
	return found, true
}

// contradicted reports whether a reader in the passes so far has voted against the bytes that are held of a piece.
func (a *Advisor) contradicted(i int) bool {
	v := a.View
	differs := func(t *ledger.Tally) bool { return t != nil && t.Root != v.Root(i) }
	return len(v.Ledger.Tallies(i)) > 1 && a.claimedInPass(i, differs)
}

func (a *Advisor) claimedInPass(i int, matches func(*ledger.Tally) bool) bool {
	l := a.View.Ledger
	for rank, peer := range a.View.Order.Voters(i) {
		if a.work++; rank > a.pass {
			break
		} else if !l.Exposed(peer) && matches(l.VoteOf(i, peer)) {
			return true
		}
	}
	return false
}

// inPass reports whether a pass has this peer sign for a piece, and which. It does so even
// if the piece has a quorum here, since that may rest on vouches, which others have not heard.
func (a *Advisor) inPass(i int) (pass int, ok bool) {
	v := a.View
	if a.pass == 0 || !v.Provisional(i) || !v.Doubted(i) || a.Gossip.Claimed(i) {
		return 0, false
	}
	pass = v.Order.Lanes.Rank(v.Order.Lanes.Of(i), v.Self)
	return pass, pass <= a.pass
}

// Credible reports whether bytes with this root are worth storing as a piece.
func (a *Advisor) Credible(i int, root dataset.Hash) bool {
	if v := a.View; v.Sure(i) || !v.Provisional(i) {
		return !v.Sure(i) || root == v.Truth(i)
	}
	return a.claimedInTurn(i, &root)
}

// claimedInTurn reports whether a reader whose turn it is has claimed a piece, with this root if one is
// given. Claims out of turn are ignored, or any liar could poison every piece. Others may have passed over
// a reader that this peer has no reason to suspect, so the longer it starves, the further it looks.
func (a *Advisor) claimedInTurn(i int, root *dataset.Hash) bool {
	l := a.View.Ledger
	if len(l.Tallies(i)) == 0 {
		return false
	}
	claimed := func(t *ledger.Tally) bool { return t != nil && (root == nil || t.Root == *root) }
	if a.View.Doubted(i) && a.claimedInPass(i, claimed) {
		return true
	}
	_, starved := a.Swarm.Starving()
	turns := 1 << max(min(int(starved/(2*time.Second)), maxStall), a.stall)
	if 2*a.View.Progress().Held > a.View.Pieces() {
		turns = max(turns, lateTurns)
	}
	for _, peer := range a.View.Order.Readers(i) {
		// Each peer exposes other liars, and the fleet replaces only those that all know of.
		if a.work++; l.Convicted(peer) || l.Exposed(peer) && a.View.Doubted(i) {
			continue
		}
		t := l.VoteOf(i, peer)
		if claimed(t) {
			return true
		}
		if t != nil && !l.Exposed(peer) || !a.Suspect(peer) {
			if turns--; turns == 0 {
				break
			}
		}
	}
	return false
}
