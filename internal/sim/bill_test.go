package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/testsize"
)

// The aim is a small factor of a share, plus a logarithm. With liars and no hash no protocol can meet it: see docs/design/security.md.
func TestWithNoHashAQuietNightCostsAFewSharesAndALogarithm(t *testing.T) {
	t.Parallel()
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
	c.Leave, c.Misled = false, []int{c.Flip.Peer}
	var broken error
	for peer, o := range run(t, c).Peers {
		for _, convict := range o.Convicted {
			if broken = fmt.Errorf("peer %d convicts peer %d", peer, convict); convict != c.Flip.Peer {
				t.Error(broken)
			}
		}
	}
	knownbug.Expect(t, "flip-convicts-honest-peer", broken)
}

// overTheAim plays a night under the checksum rule, and says how the worst bill by the vault's meter passes the aim.
func overTheAim(t *testing.T, seed uint64, peers int, delay time.Duration) error {
	testsize.OnlyFull(t)
	t.Parallel()
	night, err := Named("aim", job.Checksum, peers)
	if err != nil {
		t.Fatal(err)
	}
	c := night(seed)
	if delay > 0 {
		c.Declaration.Risk = 0 // as job.Guarded has it
		stage, err := c.Stage()
		if err != nil {
			t.Fatal(err)
		}
		c.Faults = append(c.Faults, Fault{Kind: Partition, For: delay, Peers: adversary.Targets(stage.Job, c.Liars, len(c.Liars))})
	}
	r := run(t, c)
	if most := 5 + 4*math.Log2(float64(r.Job.Layout.Chunks()))/r.Job.Share(); r.WorstShares() > most {
		return fmt.Errorf("the worst of %d peers read %.1f shares, where the aim allows %.1f", peers, r.WorstShares(), most)
	}
	return nil
}

// The liars forge the one piece whose first readers hold the most of them. Nothing else goes wrong.
func TestWithAChecksumANightWithLiarsReadsAFewSharesAndALogarithm(t *testing.T) {
	if err := overTheAim(t, 2, 64, 0); err != nil {
		t.Error(err)
	}
}

// That piece's first honest readers are also cut off for a while.
func TestWithAChecksumDelaysSetOffNoWaveOfReading(t *testing.T) {
	knownbug.Expect(t, "delays-and-liars-raise-bill", overTheAim(t, 2, 40, 3*time.Minute))
}
