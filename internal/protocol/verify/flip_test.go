package verify_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// finishTasks answers a slow peer's tasks, and those that follow from them, but for the reads that are held up.
func finishTasks(p *coretest.Peer, heldUp func(piece int) bool) {
	for n := 0; n < len(p.Tasks); n++ {
		if task := p.Tasks[n]; task.Kind != coretest.Read || !heldUp(task.N) {
			p.Finish(task)
			n = -1
		}
	}
}

// A peer reads both pieces of a file before it has the seal's table, and one read is damaged,
// so the file fails its sum. The table comes before any second read has.
func TestAFlipBeforeTheSealsTableCostsOnePiece(t *testing.T) {
	c := coretest.Config(job.Seal, 1, 0, 2)
	c.Files[0].Checksum = true
	p := coretest.NewStage(c).NewPeer(0)
	page, _ := p.Job.Pages()
	reads := 0
	p.Watch = func(e step.Effect) {
		if read, ok := e.(step.Read); ok && read.Piece != page {
			reads++
		}
	}
	p.Slow, p.Flips = true, 1
	p.Start().Tick(step.TickEvery)
	finishTasks(p, func(piece int) bool { return piece == page })
	for range 3 {
		p.Tick(step.TickEvery)
	}
	finishTasks(p, func(piece int) bool { return piece != page })
	for range 600 {
		p.Tick(step.TickEvery)
		finishTasks(p, func(int) bool { return false })
	}
	if p.Err != "" || !p.State.Complete() || reads != 3 {
		t.Errorf("complete: %t, after %d reads of two pieces; it says %q", p.State.Complete(), reads, p.Err)
	}
}

// Under the quorum rule it is the votes that may come between a sum's failing and the second read.
func TestAFlipIsNotBlamedOnAQuorumThatComesLate(t *testing.T) {
	c := coretest.Config(job.Quorum, 3, 1, 2)
	c.Files[0].Checksum = true
	p := coretest.NewStage(c).NewPeer(0).Start()
	read(p, 0, coretest.Forged)
	p.Slow = true
	read(p, 1, coretest.True)
	finishTasks(p, func(int) bool { return true })
	p.Tick(step.TickEvery)
	if !p.State.Rereads().Has(0) {
		t.Fatal("the failed sum did not have the piece read again")
	}
	for peer := 1; peer <= 2; peer++ {
		p.Note(peer, p.Notary(peer).SignFarewell(listOfRoots(p).Contents()))
	}
	p.Note(1, listOfRoots(p).Page(0))
	for range 10 {
		p.Tick(step.TickEvery)
		finishTasks(p, func(int) bool { return false })
	}
	if p.Err != "" || !p.State.Complete() {
		t.Errorf("the peer did not finish, and says %q", p.Err)
	}
}

func listOfRoots(p *coretest.Peer) *ledger.RootList {
	var roots []dataset.Hash
	for i := range p.Disk {
		roots = append(roots, p.Root(i, coretest.True))
	}
	return ledger.NewRootList(roots)
}

// A damaged piece has spread to a whole fleet under the crash rule. Some peers cannot see the file's
// sum. They must not vouch for that piece, nor be waited for, though they be more than may be faulty.
func TestPeersThatSeeNoSumDoNotSpoilTheSecondTry(t *testing.T) {
	const peers, faulty, pieces = 8, 1, 32
	c := coretest.Config(job.Crash, peers, faulty, pieces)
	c.Files[0].Checksum = true
	stage := coretest.NewStage(c)
	hidden := stage.Renamed(stage.Job.ID)
	hidden.Job.Files = dataset.ListOf(stage.Job.Files.Clone())
	hidden.Job.Files.Slice()[0].Checksum = dataset.Checksum{}
	for _, unchecking := range []int{1, 4, 7} {
		var fleet []*coretest.Peer
		for peer := range peers {
			p := stage.NewPeer(peer)
			if peer < unchecking {
				p = hidden.NewPeer(peer)
			}
			p.Disk = slices.Repeat([]coretest.Slot{{Version: coretest.True, Saved: true}}, pieces)
			p.Disk[5].Version = coretest.Forged
			fleet = append(fleet, p.Start())
		}
		for range 600 {
			for _, p := range fleet {
				p.Tick(time.Second)
				p.Visit(fleet)
			}
		}
		for _, p := range fleet[unchecking:] {
			if p.Err != "" || !p.State.Complete() || p.Disk[5].Version != coretest.True {
				t.Fatalf("with %d peers that see no sum, peer %d did not mend its copy: %s%s", unchecking, p.Config.Self, p.Err, p.Core.Status().Waiting)
			}
		}
	}
}

// The others find the bad piece only if those who know of it go on serving, and reading their part.
func TestAPeerThatFindsTheSealWrongStays(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Seal, 4, 1, 2)).NewPeer(0)
	var failures []step.Fail
	p.Watch = func(e step.Effect) {
		if f, ok := e.(step.Fail); ok {
			failures = append(failures, f)
		}
	}
	page, _ := p.Start().Job.Pages()
	p.Offer(page, coretest.True)
	p.Slow = true
	wrong := p.Copy(0, coretest.Forged)
	for range 2 {
		p.Do(func() { p.State.Read(step.PieceRead{Piece: 0, Root: wrong.Root(), Data: wrong.Data()}) })
	}
	for _, other := range []int{1, 2} {
		if len(failures) > 0 {
			t.Fatalf("it fails before peer %d has complained", other)
		}
		p.Do(func() { p.State.Report(other, 0) })
	}
	if len(failures) != 1 || !failures[0].Stay {
		t.Errorf("it fails with %+v", failures)
	}
}

// The member that made the report may have left by the next run, and nothing else leads this peer to that piece.
func TestAReportAgainstTheSealOutlastsARestart(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Seal, 4, 1, 2)).NewPeer(0).Start()
	p.Do(func() { p.State.Report(3, 1) })
	page, _ := p.Start().Job.Pages()
	p.Offer(page, coretest.True)
	if piece, ok := p.State.Reported(3); piece != 1 || !ok {
		t.Error("the report is forgotten")
	}
}
