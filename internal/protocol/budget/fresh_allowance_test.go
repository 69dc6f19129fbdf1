package budget_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
)

func TestNewOrdersGiveAPeerThatIsCutOffNoNewPart(t *testing.T) {
	s := NewStage(Config(job.Crash, 10, 3, 200))
	p := s.NewPeer(0)
	p.Config.Reads, p.Config.Records = budget.CreditOf(s.Job).Calm, [][]byte{budget.InheritedRecord}
	p.Start()
	first := 0
	for rankOf(p, first) > 0 {
		first++
	}
	if p.Read(first) || len(p.Budget.Reads()) > 0 {
		t.Fatal("with no credit and no fleet, it reads its part under the new orders")
	}
	if p.Budget.Attended(); !p.Read(first) {
		t.Error("it does not read its part once it has reached the fleet")
	}
}
