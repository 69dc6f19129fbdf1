package replica

import (
	"testing"

	"mete/internal/depot"
	"mete/internal/protocol/step"
)

func TestARefutedJobThatIsResumedKeepsAllThatItsHashesCanJudge(t *testing.T) {
	t.Parallel()
	j := newJob(t, byHashes)
	out := save(t, j, 12, true)
	work(t, out, j, func(d *depot.Depot) { d.Retract(step.Retract{What: step.Refuted}) })
	_, err := takeUp(t.Context(), out, j, depot.Policy{}, nil)
	check(t, err)
	if r := open(t, out); len(r.settled) != 10 || len(r.provisional) != 2 {
		t.Errorf("%d pieces are settled and %d provisional, want the whole file's 10 and the other's 2", len(r.settled), len(r.provisional))
	}
}
