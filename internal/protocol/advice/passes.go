package advice

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/quorum"
)

// Under the checksum rule one reader of each piece is enough, until somebody lies. From then on the fleet makes
// passes: in each, every peer reads and signs the first pieces of one more peer in a circle (see package order).
// An honest reader contradicts the forger, gossip finds the forgery, and only that piece moves again.
//
// Nobody is replaced in a pass. A silent peer may yet sign a forgery, so that would
// not shorten the longest run of liars. docs/design/scheduling.md has the bill.
type passes struct {
	beside int // passes over the files whose checksum has yet to be tried
	pass   int // and over those that have failed it; never fewer

	signedBy time.Duration // when this peer and most of the fleet had read the last pass
	eventful time.Duration // when it last had an effect
	debtors  int           // readers that had yet to sign it, at the last review
	convicts int           // likewise

	review review
}

// A review finds how far the last pass has come. In a large job it takes several ticks.
type review struct {
	next    int        // piece
	debtors bitset.Set // nil unless a file has failed its checksum
	reading bool       // this peer has yet to read some of its part
	repairs bool       // a forgery has been found, and is still held
	dispute bool       // some piece has two roots that live
	stands  bool       // a mismatch is of the bytes that are held now
}

// longJob is the age of a job, in patiences, from which it is worth waiting to see whether fewer passes will do.
// In a shorter job those waits would be much of the time, so each step takes one pass more than is surely needed.
const longJob = 16

// Depth is how many readers of each piece this peer wants to hear from.
func (a *Advisor) Depth() int { return 1 + a.pass }

// usualRun is a run of liars that nineteen circles in twenty have, if there are so many liars.
func (a *Advisor) usualRun(liars int) int {
	return quorum.LongestRun(a.job.Peers, min(liars, a.job.Liars), a.View.Pieces(), 3)
}

// updatePasses makes the first pass as soon as a lie is proved, so that it runs beside the download. After a mismatch the count
// goes to the usual run, in a long job by doubling, and then rises by one or two. Each step waits for the last to have had its effect.
func (a *Advisor) updatePasses() {
	v := a.View
	if a.job.Rule != job.Checksum || !v.Alarmed() || v.Unchecked() == 0 {
		return
	}
	usual := a.usualRun(a.job.Liars)
	if a.beside = max(a.beside, 1); a.usualRun(v.Ledger.Liars()-v.Ledger.Convicts()) > 0 {
		a.beside = max(a.beside, usual) // several liars have left no proof, so this is no accident
	}
	r, ended := a.reviewPass()
	next, short := max(min(2*a.pass+1, usual), a.pass+1), a.now < longJob*a.patience()
	if short && usual > 1 {
		next = max(usual, a.pass+1) + 1
	}
	switch {
	case r.debtors != nil && a.pass < usual && short:
		a.beginPass(next)
	case a.pass < a.beside:
		a.beginPass(a.beside)
	case ended && a.passIsOver(r) && a.pass < a.job.Peers-1:
		a.beginPass(min(next, a.job.Peers-1))
	}
}

func (a *Advisor) beginPass(pass int) {
	a.passes = passes{beside: a.beside, pass: pass, signedBy: a.now, eventful: a.now, convicts: a.convicts}
	a.stale, a.pressing = true, true
}

// passIsOver reports whether a mismatch has outlasted the last pass. That needs the claims of more peers than can lie,
// so a few victims make no further passes. Liars can draw out the other claims and the repairs, so those get one patience.
func (a *Advisor) passIsOver(r review) bool {
	k, f := a.job.Peers, a.job.Faulty
	debtors, convicts := k, a.View.Ledger.Convicts()
	if r.debtors != nil {
		debtors = r.debtors.Count(0, k)
	}
	if r.reading || debtors > f+(k-f)/8 {
		a.signedBy = a.now
	}
	awaited := a.now-a.signedBy < a.patience() && (debtors < a.debtors || r.repairs || a.Gossip.Behind())
	if a.signedBy == a.now || awaited || convicts != a.convicts {
		a.eventful = a.now
	}
	a.debtors, a.convicts = debtors, convicts
	quiet := updateEvery + a.lag/2
	if r.dispute { // evidence crosses the fleet behind the claims
		quiet = 2*updateEvery + a.lag
	}
	// A member that has yet to sign may be about to find the forgery. It is waited for once a needless pass would use up much of the credit that is left.
	if debtors > a.count && 2*a.Account.Spent() > a.Account.Credit() {
		quiet = max(quiet, min(4*updateEvery, a.patience()/4))
	}
	return r.stands && a.now-a.eventful >= quiet
}

// reviewPass does a slice of the review, and returns it if that was the last.
func (a *Advisor) reviewPass() (_ review, ended bool) {
	v, r := a.View, &a.review
	for slice := v.Slice(); r.next < v.Pieces(); r.next++ {
		i := r.next
		if v.Good().Has(i) || !v.Provisional(i) || !v.Doubted(i) {
			continue
		} else if slice.Spent() {
			return review{}, false
		}
		if r.debtors == nil {
			r.debtors = bitset.New(a.job.Peers)
		}
		if reader := v.Order.PassReader(i, a.pass); !v.Sure(i) && !r.debtors.Has(reader) && (v.Ledger.Exposed(reader) || v.Ledger.VoteOf(i, reader) == nil) {
			r.debtors.Add(reader)
		}
		_, mine := a.inPass(i)
		r.reading, r.repairs, r.stands = r.reading || mine, r.repairs || v.Wanted().Has(i), r.stands || v.Mismatched(i)
		r.dispute = r.dispute || len(v.Ledger.Tallies(i)) > 1 && v.Disputed(i)
	}
	found := *r
	*r = review{}
	return found, true
}

// passesOver is how many passes have been begun over a piece.
func (a *Advisor) passesOver(i int) int {
	if a.View.Doubted(i) {
		return a.pass
	}
	return a.beside
}

// inPass reports whether a pass has this peer read a piece, and which. The nearest peer before it
// that is not suspect is always checked, so that a run of crude forgers falls during the first pass.
func (a *Advisor) inPass(i int) (pass int, ok bool) {
	v := a.View
	if a.pass == 0 || !v.Provisional(i) || v.Sure(i) {
		return 0, false
	}
	if pass = v.Order.PassOf(i, a.self); pass <= a.passesOver(i) {
		return pass, true
	}
	nearest := pass - 1
	for nearest >= 0 && !a.cutOff && a.Suspect(v.Order.PassReader(i, nearest)) {
		nearest--
	}
	return pass, nearest == 0
}

// unbacked reports whether a piece is held only on the word of peers that have since been seen to lie.
// It is then read as if they had been silent, which is far cheaper than a pass for each liar in their run.
func (a *Advisor) unbacked(i int) bool {
	v := a.View
	if v.Ledger.Liars() == 0 || !v.Provisional(i) || v.Sure(i) || !v.Held().Has(i) || v.Ledger.Tally(i, v.Root(i)) == nil {
		return false
	}
	_, living := v.Ledger.Leading(i)
	return living == 0
}

// savesForPasses reports whether to leave a read to the gate. The credit rises once somebody lies, but that is
// for the passes. A peer that only starves would otherwise spend it all, in the place of readers that have not failed.
func (a *Advisor) savesForPasses(d duty) bool {
	return a.pass > 0 && d.spare && a.Account.Spent() >= a.forGuesses && d.rank >= a.Account.Ranks(d.piece)
}
