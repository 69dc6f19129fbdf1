package budget_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/sim"
)

// broke returns a peer whose credit went in an earlier run.
func broke(s *Stage) *Peer {
	p := s.NewPeer(0)
	p.Config.Reads = budget.CreditOf(s.Job).Alarmed
	return p.Start()
}

// ranksByDefinition is the gate as docs/design/protocol.md defines it. paid says who owes nothing on a piece.
func ranksByDefinition(p *Peer, lacking []int, paid func(i, peer int) bool) int {
	for rank := 1; rank < p.Job.Peers; rank++ {
		debtors := map[int]bool{}
		for _, i := range lacking {
			for at, peer := range p.State.Order.Readers(i) {
				if at < rank && peer != p.State.Self && !paid(i, peer) {
					debtors[peer] = true
				}
			}
		}
		if len(debtors) > p.Job.Faulty {
			return rank
		}
	}
	return p.Job.Peers
}

// draw makes a small job, and picks a few of its pieces to be lacking.
func draw(rule job.Rule, seed uint64) (p *Peer, lacking []int, random *rand.Rand) {
	random = rand.New(rand.NewPCG(seed, 0))
	peers := 3 + random.IntN(30)
	c := Config(rule, peers, 1+random.IntN((peers-1)/2), 1+random.IntN(2*peers))
	c.Seed, c.Declaration.Risk = seed, 0.01
	p = broke(NewStage(c))
	lacking = random.Perm(len(p.Disk))[:1+random.IntN(min(len(p.Disk), 6))]
	for i := range p.Disk {
		if c := p.Copy(i, True); !slices.Contains(lacking, i) {
			p.Do(func() { p.State.Read(step.PieceRead{Piece: i, Root: c.Root(), Data: c.Data()}) })
		}
	}
	return p, lacking, random
}

func rankOf(p *Peer, i int) int {
	for rank, peer := range p.State.Order.Readers(i) {
		if peer == p.State.Self {
			return rank
		}
	}
	panic("not in the order")
}

func TestTheGateCountsDebtors(t *testing.T) {
	for seed := range uint64(300) {
		p, lacking, _ := draw(job.Crash, seed)
		want, i := ranksByDefinition(p, lacking, func(int, int) bool { return false }), lacking[0]
		if got := p.Budget.Ranks(i); got != want {
			t.Fatalf("seed %d: %d ranks are open, not %d", seed, got, want)
		}
		if p.Read(i) != (rankOf(p, i) < want) {
			t.Fatalf("seed %d: a read at rank %d is misjudged, with %d open", seed, rankOf(p, i), want)
		}
	}
}

// Honest peers vote for the truth and liars for anything, and some liars are caught.
func TestOnlyAVoteForTheLeadingRootPaysADebt(t *testing.T) {
	for seed := range uint64(400) {
		p, lacking, random := draw(job.Quorum, seed)
		j, v := p.Job, p.State
		votes := map[[2]int]Version{}
		for _, i := range lacking {
			for rank, peer := range v.Order.Readers(i) {
				vote := True
				if peer >= j.Peers-j.Liars {
					vote += Version(random.IntN(3))
				}
				if peer != v.Self && rank < v.Ledger.Table.Quiet()+2 && random.IntN(8) > 0 && p.Vouch(peer, i, vote) {
					votes[[2]int{i, peer}] = vote
				}
			}
		}
		open := ranksByDefinition(p, lacking, func(i, peer int) bool {
			leading, _ := v.Ledger.Leading(i)
			if tallies := v.Ledger.Tallies(i); len(tallies) == 1 {
				leading = &tallies[0]
			}
			return !v.Sure(i) && leading != nil && votes[[2]int{i, peer}] == p.VersionOf(i, leading.Root)
		})
		p.Budget.Review()
		if got, want := p.Budget.Ranks(lacking[0]), max(open*5/4, v.Ledger.Table.Quiet()); got != want {
			t.Fatalf("seed %d: %d ranks are open, not %d", seed, got, want)
		}
	}
}

// Were the table behind the data's gate, that gate would wait for data that waits for the table.
func TestTheSealsTableHasAGateOfItsOwn(t *testing.T) {
	p := broke(NewStage(Config(job.Seal, 8, 3, 2)))
	if got, want := p.Budget.Ranks(2), ranksByDefinition(p, []int{2}, func(int, int) bool { return false }); got != want {
		t.Errorf("%d ranks are open, not %d", got, want)
	}
}

// readAll proposes every piece that the gate does not allow, and returns how many were read.
func readAll(p *Peer) (reads int64) {
	for i := range p.Disk {
		if !p.Budget.Allows(i) && p.Read(i) {
			reads++
		}
	}
	return reads
}

func TestCreditIsFixedAndOutlivesARestart(t *testing.T) {
	p := NewStage(Config(job.Crash, 16, 6, 400)).NewPeer(0).Start()
	if got := readAll(p); got != 51 { // a share is 40
		t.Errorf("%d pieces were read on credit, not a share and a quarter, and one", got)
	}
	if got := readAll(p.Start()); got != 0 {
		t.Errorf("a restart gave %d more", got)
	}
}

func TestCreditRisesOnceWhenTheChecksumFails(t *testing.T) {
	p := NewStage(Config(job.Checksum, 16, 4, 400)).NewPeer(0).Start()
	credit := budget.CreditOf(p.Job)
	calm := readAll(p)
	for i := range p.Disk {
		p.Offer(i, Forged)
	}
	if more := readAll(p); calm != credit.Calm || calm+more != credit.Alarmed || more == 0 {
		t.Errorf("it read %d and then %d, on %+v", calm, more, credit)
	}
}

func TestNothingPassesMaxReads(t *testing.T) {
	p := NewStage(Config(job.Quorum, 8, 3, 64)).NewPeer(0)
	p.Config.MaxReads, p.Config.Overdraft = 5, 64
	asked := 0
	p.Watch = func(e step.Effect) {
		switch e.(type) {
		case step.Read, step.ReadChunk:
			asked++
		}
	}
	for range 2 {
		p.Start().Tick(0) // which takes the samples
		for i := range p.Disk {
			p.Vouch(1, i, True)
			p.Vouch(2, i, Forged)
			p.Expose(i)
			p.Read(i)
			p.Do(func() { p.Budget.Overdraw(i) })
		}
	}
	if asked != 5 || !p.Budget.Capped() {
		t.Errorf("it asked for %d chunks of 5; capped: %t", asked, p.Budget.Capped())
	}
}

func TestAnOverdraftHasAnEnd(t *testing.T) {
	p := NewStage(Config(job.Crash, 8, 3, 64)).NewPeer(0)
	p.Config.Overdraft = 30
	p.Start()
	for i := range p.Disk {
		p.Do(func() { p.Budget.Overdraw(i) })
	}
	if p.Budget.Spent() != 30 {
		t.Errorf("it read %d chunks", p.Budget.Spent())
	}
}

func TestTheAdvisedOverdraftAllowsForRetries(t *testing.T) {
	const retries = 20
	p := NewStage(Config(job.Crash, 8, 3, 64)).NewPeer(0).Start()
	count := readAll(p) + retries
	p.Step(step.Tick{Reads: count})
	p.Config.Overdraft = p.Budget.Everything()

	p.Config.Reads, p.Budget = count, nil // as the disk has it
	p.Start()
	for i := range p.Disk {
		if p.Disk[i].Version == None {
			p.Do(func() { p.Budget.Overdraw(i) })
		}
	}
	if spent := p.Budget.Spent(); spent != 64+retries || spent != p.Config.Overdraft {
		t.Errorf("on the advised %d it came to %d of %d chunks", p.Config.Overdraft, spent, 64+retries)
	}
}

func TestALiarInTwoDisputesCostsOneRead(t *testing.T) {
	p := broke(NewStage(Config(job.Quorum, 8, 3, 4)))
	p.Slow = true
	if p.Expose(0) {
		t.Fatal("a piece that nobody disputes was read")
	}
	p.Vouch(7, 0, Forged)
	p.Vouch(7, 1, Forged)
	p.Vouch(1, 0, True)
	p.Vouch(2, 1, True)
	if !p.State.Disputed(1) || !p.Expose(0) || p.Expose(1) {
		t.Fatalf("two disputes should be read one at a time, but it asks for %v", p.Tasks)
	}
	if p.Finish(p.Tasks[0]); !p.State.Ledger.Exposed(7) || p.Expose(1) {
		t.Error("the first read should have ended both")
	}
}

func TestAReadIsCalledOffWhenItsPieceComes(t *testing.T) {
	p := NewStage(Config(job.Crash, 4, 1, 4)).NewPeer(0).Start()
	p.Slow = true
	if !p.Read(0) || p.Read(0) {
		t.Fatalf("it asks for %v", p.Tasks)
	}
	if p.Offer(0, True); len(p.Tasks) != 1 || p.Tasks[0].Kind != Store || p.Read(0) {
		t.Errorf("the piece is being saved, and it asks for %v", p.Tasks)
	}
}

func TestTheLevelIsForAFileThatFailedAndNeverPassesTheQuorumsGate(t *testing.T) {
	c := Config(job.Checksum, 40, 4, 30)
	c.Declaration.Risk = 0.01
	p := broke(NewStage(c))
	for i := range p.Disk {
		p.Offer(i, Forged)
	}
	if p.Budget.Raise(); p.Budget.Ranks(0) != 0 {
		t.Errorf("%d ranks are open before the disk has been ruled out", p.Budget.Ranks(0))
	}
	if p.Do(p.State.ReadBack); p.Budget.Ranks(0) != 2 {
		t.Errorf("%d ranks are open at level 2", p.Budget.Ranks(0))
	}
	for p.Budget.Raise() {
	}
	if got, want := p.Budget.Ranks(0), p.State.Ledger.Table.Quiet(); got != want || p.Budget.Level() != 40 {
		t.Errorf("with no votes, %d ranks are open at level %d, not %d", got, p.Budget.Level(), want)
	}
}

// Liars forge one small file at a time. Were each judged alone, it would open more than f ranks.
func TestFilesThatFailOneByOneOpenNoGate(t *testing.T) {
	c := Config(job.Checksum, 100, 20, 1)
	c.Declaration.Risk, c.Files = 0.01, slices.Repeat([]sim.File{{Size: 64, Checksum: true}}, 400)
	p := broke(NewStage(c))
	for p.Budget.Raise() {
	}
	quiet := p.State.Ledger.Table.Quiet()
	for i := range p.Disk {
		if rank := rankOf(p, i); quiet <= rank && rank < p.Job.Faulty {
			p.Offer(i, Forged)
			if p.Do(p.State.ReadBack); !p.State.Failed(i) {
				t.Fatal("the test needs a file that has failed")
			}
			if p.Budget.Review(); p.Read(i) {
				t.Fatalf("piece %d was read at rank %d, with nearly all files untried", i, rank)
			}
			p.Vouch(1+i%20, i, True)
			p.Offer(i, True)
		}
	}
}

// The scheduler withholds whatever the peer will be let to read, and hands over the rest, deepest first.
func TestAStarvedPeerStaysUnderTheCeiling(t *testing.T) {
	stage := NewStage(Config(job.Crash, 24, 9, 768))
	for name := range byte(5) {
		p := stage.Renamed(dataset.Hash{name}).NewPeer(0).Start()
		byRank := rand.New(rand.NewPCG(1, 1)).Perm(len(p.Disk))
		slices.SortStableFunc(byRank, func(a, b int) int { return rankOf(p, b) - rankOf(p, a) })
		readAll(p)
		for _, fed := range byRank {
			p.Budget.Review()
			for _, i := range byRank[len(byRank)*3/4:] {
				if p.Budget.Allows(i) {
					p.Read(i)
				}
			}
			p.Offer(fed, True)
		}
		if spent, credit := p.Budget.Spent(), budget.CreditOf(p.Job).Calm; spent > budget.Ceiling(p.Job) || spent < credit+32 {
			t.Errorf("it read %d chunks, with %d of credit and a ceiling of %d", spent, credit, budget.Ceiling(p.Job))
		}
	}
}
