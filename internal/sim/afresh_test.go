package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// A rerun must read a failed file again, as the vault may have been mended. If nothing has changed, it stops well short of a quorum.
func TestARerunUnderAWrongHashReadsOnlyAFewCopies(t *testing.T) {
	t.Parallel()
	const peers, chunks = 24, 240
	bill := func(faults ...Fault) (copies float64) {
		c := Quiet(1, job.Checksum, peers, chunks)
		c.Declaration.Beta, c.Declaration.Liars, c.WrongHash, c.Faults = 0.45, 0.45, true, faults
		r := Run(c)
		if r.Err != nil {
			t.Fatalf("%v\n%v", r.Err, c)
		}
		for _, o := range r.Peers {
			copies += float64(o.Reads) / chunks
		}
		return copies
	}
	once := bill()
	rerun := bill(Fault{Kind: Kill, At: 15 * time.Minute, For: time.Second, Peers: first(peers)}) - once
	if t.Logf("the first run read %.1f copies, and the second %.1f", once, rerun); rerun < 1 || rerun > 3 {
		t.Fail()
	}
}
