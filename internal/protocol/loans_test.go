package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
)

// A lender trickles a piece every second. That must not hold up a fleet, since the lender may be a liar.
func TestLoansHoldBackOnlyAMemberThatHasNoCompany(t *testing.T) {
	t.Parallel()
	for _, company := range []bool{false, true} {
		r := newRig(t, job.Seal, 200)
		r.vaultDown = true // so each read stays in r.asked
		first, end := r.Job.Pages()
		for page := first; page < end; page++ {
			r.step(step.Borrow(r.Job, page, r.Piece(page)))
		}
		if company {
			r.connect(1, false, false) // whose heartbeat says that all the members are alive
		}
		for piece := range 10 {
			r.step(step.Borrow(r.Job, piece, r.Piece(piece)))
			r.answerDials(func(int, bool) bool { return false })
			r.wait(time.Second)
		}
		if reads := len(r.asked) > 0; reads != company {
			t.Errorf("with company %v, it has begun %d reads while it is fed", company, len(r.asked))
		}
		if r.wait(10 * time.Second); len(r.asked) == 0 {
			t.Errorf("with company %v, it reads nothing once the loan has dried up", company)
		}
	}
}
