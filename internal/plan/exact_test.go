package plan

import (
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

func TestExactReadsArePriced(t *testing.T) {
	q := Question{Files: []dataset.File{{Size: 40e9, Version: "1"}}, Peers: 800, ChunkSize: 10_000, LinkRate: 125e6,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9, ExactReads: true}}
	p, err := Make(q)
	if err != nil {
		t.Fatal(err)
	}
	f, c := p.Chosen(), p.Caught
	if c == nil || c.Night.Peer < f.Quiet.Peer || 4*c.Night.Peer > f.Bad.Peer || c.Fewest < 150 || c.Fewest > 200 {
		t.Fatalf("a quiet night costs %d and a bad one %d, but with the liars caught: %+v", f.Quiet.Peer, f.Bad.Peer, c)
	}
	if text := p.String(); !strings.Contains(text, "With --exact-reads") || !strings.Contains(text, "lie or get wrong bytes") {
		t.Errorf("the plan does not give the price and the assumption:\n%s", text)
	}
	q.Sealed = true
	if p, err = Make(q); err != nil || p.Caught != nil {
		t.Errorf("under a seal the plan offers %+v, with error %v", p.Caught, err)
	}
}
