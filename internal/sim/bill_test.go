package sim

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"mete/internal/job"
	"mete/internal/knownbug"
)

// The aim is a small factor of a share, plus a logarithm. With liars and no hash no protocol can meet it: see docs/security.md.
func TestWithNoHashAQuietNightCostsAFewSharesAndALogarithm(t *testing.T) {
	const peers, chunks = 40, 12_000
	c := Quiet(1, job.Quorum, peers, chunks)
	c.Brief = true
	r := run(t, c)
	var broken error
	if most := 5 + 4*math.Log2(chunks)/r.Job.Share(); r.WorstShares() > most {
		broken = fmt.Errorf("with no fault the worst peer read %.1f shares, where the aim allows %.1f", r.WorstShares(), most)
	}
	knownbug.Expect(t, "quorum-reads-many-shares", broken)
}

// Unless it reads twice, a peer signs a piece on one read, before its file's sum can be tried. To the others that looks like a lie.
func TestAReaderOfAFlippedBitIsNotTakenForALiar(t *testing.T) {
	c := flipped(1, job.Checksum, 16)
	c.Leave = false
	r := Run(c)
	if r.Err != nil && !errors.Is(r.Err, ErrFramed) {
		t.Fatal(r.Err)
	}
	knownbug.Expect(t, "flip-convicts-honest-peer", r.Err)
}
