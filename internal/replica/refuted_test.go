package replica

import (
	"strings"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// refutation returns the records of a peer that two liars' quorum has deceived, where one was declared.
func refutation(t *testing.T) [][]byte {
	p := coretest.NewStage(coretest.Config(job.Quorum, 7, 1, 4)).NewPeer(0).Start()
	for liar := 1; liar <= 2; liar++ {
		p.Note(liar, p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: 3, Root: p.Root(3, coretest.Forged)}}))
	}
	c := p.Copy(3, coretest.True)
	for range 2 {
		p.Do(func() { p.State.Read(step.PieceRead{Piece: 3, Root: c.Root(), Data: c.Data()}) })
	}
	if !strings.Contains(p.Err, "a quorum vouched for wrong bytes") {
		t.Fatalf("the peer says %q", p.Err)
	}
	return p.Config.Records
}

func TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied(t *testing.T) {
	for name, next := range map[string]func(*job.Spec){
		"the same job": nil,
		"a new roster": func(s *job.Spec) { s.Peers++ },
	} {
		for _, pieces := range []int{7, 21} {
			j := newJob(t, nil)
			out := save(t, j, pieces, true)
			work(t, out, j, func(d *depot.Depot) {
				own, _ := truth(j, 0)
				for _, record := range append(refutation(t), verify.OwnRead(0, own.Root)) {
					depot.KeepRecord(d.Store, record)
				}
			})
			for run := range 2 {
				if got := follow(t, out, next); got != 100 {
					t.Errorf("%s, run %d: of %d pieces it holds %d bytes, where this peer had read 100", name, run, pieces, got)
				}
			}
		}
	}
}
