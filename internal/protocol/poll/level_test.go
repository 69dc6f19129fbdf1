package poll_test

import (
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
)

// A hash that is running may yet match, and so spare the level's reads. But each liar that gives itself up takes
// the hash back, so the level waits only until as many pieces have been hashed as the job has.
func TestTheLevelWaitsForOneHashAndNoMore(t *testing.T) {
	all := fleet(job.Checksum, 16, 4, 40)
	p := all[0]
	for i := range p.Disk {
		p.Offer(i, Forged)
	}
	if run(p, time.Minute, make([]*Peer, 16)); !p.State.Failed(0) || p.Budget.Level() != 0 {
		t.Fatal("the test needs a file that has failed, and no level")
	}
	p.Slow = true
	replace := func(liar int, v Version) {
		if p.Vouch(liar, 0, v); !p.Offer(0, v) {
			t.Fatalf("%v bytes are not taken", v)
		}
		p.Finish(Task{Kind: Store, Slot: Slot{Version: v, Saved: p.State.Sure(0)}})
	}
	replace(15, Other)
	if run(p, 5*time.Minute, all); !p.State.Hashing() || p.Budget.Level() != 0 {
		t.Fatalf("the level is %d, and a hash is running: %t", p.Budget.Level(), p.State.Hashing())
	}
	// A quorum vouches for the truth, and the hash begins again as it ends.
	for peer := 1; !p.State.Sure(0); peer++ {
		p.Vouch(peer, 0, True)
	}
	replace(1, True)
	p.Finish(Task{Kind: Hash, To: len(p.Disk)})
	if run(p, 5*time.Minute, all); !p.State.Hashing() || p.Budget.Level() == 0 {
		t.Errorf("the level is %d, and a second hash is running: %t", p.Budget.Level(), p.State.Hashing())
	}
}

// A liar's vouch takes the hash back, and with it the mismatch. The disk must be ruled out all the same.
func TestADoubtedFileIsReadBackThoughItsHashHasBegunAgain(t *testing.T) {
	p := fleet(job.Checksum, 16, 4, 40)[0]
	for i := range p.Disk {
		p.Offer(i, Forged)
	}
	p.Slow, p.Disk[5].Version = true, Other // behind its back
	if p.Vouch(15, 0, Other); !p.Offer(0, Other) || p.State.Mismatched(0) {
		t.Fatal("the test needs the hash to be taken back")
	}
	if run(p, time.Minute, make([]*Peer, 16)); p.State.Held().Has(5) {
		t.Error("the rot is never found")
	}
}
