package poll_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/poll"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// fleet returns peers that hold nothing and have no credit left. Each test watches the first.
func fleet(rule job.Rule, peers, faulty, pieces int) (all []*Peer) {
	return fleetOf(NewStage(Config(rule, peers, faulty, pieces)))
}

func fleetOf(s *Stage) (all []*Peer) {
	for self := range s.Job.Peers {
		p := s.NewPeer(self)
		p.Config.Reads = budget.CreditOf(s.Job).Alarmed
		all = append(all, p.Start())
	}
	return all
}

// run lets time pass for a peer. Its visits take none.
func run(p *Peer, d time.Duration, hosts []*Peer) {
	for end := p.Now + d; p.Now < end; {
		p.Tick(500 * time.Millisecond)
		p.Visit(hosts)
	}
}

func only[E step.Effect](effects []step.Effect) (found []E) {
	for _, effect := range effects {
		if e, ok := effect.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

// watch returns all of a peer's later effects of one kind.
func watch[E step.Effect](p *Peer) *[]E {
	found := new([]E)
	p.Watch = func(e step.Effect) { *found = append(*found, only[E]([]step.Effect{e})...) }
	return found
}

func TestItPollsOnlyWhenTheGainFallsOff(t *testing.T) {
	all := fleet(job.Crash, 8, 3, 400)
	p, visits, next := all[0], watch[step.Visit](all[0]), 0
	for _, gain := range []int{80, 11, 80, 11, 10} {
		if len(*visits) > 0 {
			t.Fatalf("it polls after %v, though every period gained over an eighth of the best", p.Now)
		}
		for range gain {
			p.Offer(next, True)
			next++
		}
		run(p, 10*time.Second, all)
	}
	if len(*visits) == 0 {
		t.Error("it does not poll")
	}
}

func TestEachCircleVisitsEveryoneAndTheLimitFollowsWhatItBrought(t *testing.T) {
	all := fleet(job.Crash, 6, 2, 60)
	p, visits := all[0], watch[step.Visit](all[0])
	p.Config.MaxReads = 1 // so that only visits change anything
	p.Start()
	run(p, 45*time.Second, all)
	all[3].Offer(0, True)
	run(p, 32*time.Second, all)
	var limits []time.Duration
	for circle := range slices.Chunk(*visits, 5) {
		seen := map[int]bool{0: true}
		for _, v := range circle {
			if seen[v.Peer] || v.Limit != circle[0].Limit {
				t.Fatalf("one circle is %v", circle)
			}
			seen[v.Peer] = true
		}
		limits = append(limits, circle[0].Limit/time.Second)
	}
	if want := []time.Duration{4, 8, 16, 32, 64, 32}; !slices.Equal(limits, want) {
		t.Errorf("the limits are %d seconds, not %d", limits, want)
	}
}

func TestVisitsNarrowWhenTheyRunOutOfTime(t *testing.T) {
	p := fleet(job.Crash, 60, 20, 60)[0]
	p.Tick(10 * time.Second)
	var dials []step.Visit
	for range 12 {
		dials = append(dials, only[step.Visit](p.Drain())...)
		p.Step(step.DialFailed{Peer: dials[0].Peer, Visit: true})
		dials = dials[1:]
	}
	for _, want := range []int{8, 1, 1} {
		if dials = append(dials, only[step.Visit](p.Drain())...); len(dials) != want {
			t.Fatalf("%d visits at once, not %d", len(dials), want)
		}
		for _, d := range dials {
			p.Step(step.LinkUp{Link: step.LinkID(d.Peer), Peer: d.Peer, Dialed: true, Visit: true})
		}
		dials = nil
		p.Tick(5 * time.Second)
	}
}

func TestItAsksAboutAllThatItLacks(t *testing.T) {
	all := fleet(job.Crash, 3, 1, 3*wire.MaxHoldings)
	p, host, n := all[0], all[1], len(all[0].Disk)
	for i := range n {
		if i%3 > 0 || i == n-3 { // more than one answer holds, among pieces that nobody has
			host.Offer(i, True)
		}
	}
	visits := watch[step.Visit](p)
	p.Tick(10 * time.Second)
	if p.Visit(all); !slices.Equal(p.State.Held(), host.State.Held()) || len(*visits) > 4 {
		t.Errorf("%d visits brought %d pieces of %d", len(*visits), p.State.Progress().Held, host.State.Progress().Held)
	}
}

func TestItReadsFromTheThirdPeriodWhateverPollingBrings(t *testing.T) {
	all := fleet(job.Crash, 4, 1, 40)
	p, reads := all[0], watch[step.Read](all[0])
	for i := 0; p.Now < 30*time.Second; i++ {
		if len(*reads) > 0 {
			t.Fatalf("it reads after %v", p.Now)
		}
		if p.State.Order.First(i) != 0 {
			all[1].Offer(i, True)
			run(p, 2*time.Second, all)
		}
	}
	if run(p, 5*time.Second, all); len(*reads) != 10 {
		t.Errorf("it read %v, not its ten pieces", *reads)
	}
}

func TestACutOffPeerSaysWhyItWaits(t *testing.T) {
	p := fleet(job.Crash, 8, 3, 40)[0]
	if run(p, time.Minute, make([]*Peer, 8)); !strings.Contains(p.Core.Status().Waiting, "--overdraft") {
		t.Errorf("it says %q", p.Core.Status().Waiting)
	}
}

func TestTheLevelRisesOnlyOnceEnoughPeersHaveBeenPolled(t *testing.T) {
	all := fleet(job.Checksum, 16, 4, 40)
	p, hosts := all[0], make([]*Peer, 16)
	for i := range p.Disk {
		p.Offer(i, Forged)
	}
	copy(hosts, all[:11])
	if run(p, 2*time.Minute, hosts); p.Budget.Level() != 0 {
		t.Fatalf("with one peer too few, the level is %d", p.Budget.Level())
	}
	copy(hosts, all[:12])
	levels := []int{0}
	for range 1000 {
		if run(p, time.Second/2, hosts); p.Budget.Level() != levels[len(levels)-1] {
			levels = append(levels, p.Budget.Level())
			for i := range p.State.Unfinished() {
				for rank, peer := range p.State.Order.Readers(i) {
					if peer == 0 && rank < min(p.Budget.Level()/2, p.Budget.Ranks(i)) && len(levels) > 2 {
						t.Fatalf("the level rose to %d with piece %d unread at rank %d", p.Budget.Level(), i, rank)
					}
				}
			}
		}
	}
	if want := []int{0, 2, 4, 8, 16}; !slices.Equal(levels, want) {
		t.Errorf("the levels are %v, not %v", levels, want)
	}
}

func TestReportsAreReadSlowlyButAllInTheEnd(t *testing.T) {
	all := fleet(job.Seal, 40, 15, 40)
	p, reads := all[0], watch[step.Read](all[0])
	for page := 40; page < len(p.Disk); page++ {
		p.Offer(page, True)
	}
	run(p, 10*time.Second, all)
	for liar := 1; liar <= 15; liar++ {
		p.Do(func() { p.State.Report(liar, liar) })
	}
	if run(p, 9*time.Second, make([]*Peer, 40)); len(*reads) != 1 {
		t.Errorf("%d reports are read before any stall", len(*reads))
	}
	run(p, 10*time.Minute, make([]*Peer, 40))
	for i := 1; i <= 15; i++ {
		if !p.State.Good().Has(i) {
			t.Errorf("the report of piece %d is never read", i)
		}
	}
}

// A host is a poller apart from its peer, so that the test can say how busy the uplink is.
type host struct {
	*poll.Poller
	*Peer
	out step.Out
}

func newHost(rule job.Rule, pieces int) *host {
	c := Config(rule, 8, 3, pieces)
	c.ChunkSize, c.Files[0].Size = 32<<10, int64(pieces)<<15
	h := &host{Peer: NewStage(c).NewPeer(0).Start()}
	h.Poller = poll.New(h.State, h.Budget, &h.out, rand.New(rand.NewPCG(1, 1)))
	return h
}

func (h *host) take(e step.Event) []step.Effect {
	h.out.Reset()
	h.Poller.Step(0, e)
	return h.out.Effects
}

func (h *host) ask(link step.LinkID, m wire.Message) []step.Effect {
	return h.take(step.Received{Link: link, Message: m})
}

func TestEachMemberHasOnePlace(t *testing.T) {
	h := newHost(job.Crash, 1)
	h.Offer(0, True)
	h.take(step.LinkUp{Link: 1, Peer: 1, Visit: true})
	for link := step.LinkID(2); link < 100; link++ {
		if got := only[step.Hangup](h.take(step.LinkUp{Link: link, Peer: 2, Visit: true})); link > 2 && !slices.Equal(got, []step.Hangup{{Link: link - 1}}) {
			t.Fatalf("a member's link %d closes %v", link, got)
		}
	}
	for link, want := range map[step.LinkID]int{1: 1, 98: 0, 99: 1} {
		if got := len(only[step.Serve](h.ask(link, &wire.Want{Pieces: []int{0}}))); got != want {
			t.Errorf("link %d is served %d pieces", link, got)
		}
	}
}

func TestGuestsShareAnEighthOfABusyUplinkInTurn(t *testing.T) {
	const uplink = 80 * 32 << 10 // an eighth is ten pieces a second
	h := newHost(job.Crash, 1)
	h.Offer(0, True)
	h.Poller.Tick(0, uplink)
	want, served := &wire.Want{Pieces: []int{0}}, map[step.LinkID]int{}
	for link := range step.LinkID(5) {
		h.take(step.LinkUp{Link: link, Peer: 1 + int(link), Visit: true})
		served[link] += len(h.ask(link, want))
	}
	for now := step.TickEvery; now < 10*time.Second; now += step.TickEvery {
		h.out.Reset()
		h.Poller.Tick(now, uplink)
		for _, s := range only[step.Serve](h.out.Effects) {
			served[s.Link] += 1 + len(h.ask(s.Link, want))
		}
	}
	for link, n := range served {
		if n < 18 || n > 22 {
			t.Errorf("link %d got %d pieces, not 20", link, n)
		}
	}
}

func TestAHostAnswersWithWhatItHoldsAndVouchesOnlyForWhatIsSure(t *testing.T) {
	h := newHost(job.Checksum, 4)
	h.Read(0)
	h.Offer(1, Forged)
	h.Offer(2, True)
	h.take(step.LinkUp{Link: 1, Peer: 1, Visit: true})
	missing, unsure := bitset.New(4), bitset.New(4)
	missing.Add(1)
	missing.Add(3)
	unsure.AddRange(0, 4)
	got := only[step.Send](h.ask(1, &wire.Poll{Job: h.Job.ID, Missing: missing, Unsure: unsure}))[0].Message.(*wire.Answer).Holdings
	if want := []wire.Holding{{Piece: 0, Root: h.Root(0, True), Sure: true}, {Piece: 1, Root: h.Root(1, Forged)}}; !slices.Equal(got, want) {
		t.Errorf("it answers %v", got)
	}
}

func TestAGuestThatAsksAmissIsSentAway(t *testing.T) {
	h := newHost(job.Crash, 2)
	for name, m := range map[string]wire.Message{
		"another job":       &wire.Poll{Missing: bitset.New(2), Unsure: bitset.New(2)},
		"sets too short":    &wire.Poll{Job: h.Job.ID},
		"no such piece":     &wire.Want{Pieces: []int{2}},
		"more than a slice": &wire.Want{Pieces: []int{0, 1}},
		"not a request":     &wire.Widen{},
	} {
		h.take(step.LinkUp{Link: 1, Peer: 1, Visit: true})
		if got := h.ask(1, m); len(got) != 1 || got[0] != (step.Hangup{Link: 1}) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// After an outage of the vault the whole fleet has stalled, and would have no swarm.
func TestOnlyChokedVisitsCloseTheSwarm(t *testing.T) {
	for _, choked := range []bool{false, true} {
		h, link, closed := newHost(job.Quorum, 8), step.LinkID(0), time.Duration(0)
		for now := time.Second; now < 20*time.Minute && closed == 0; now += time.Second {
			h.out.Reset()
			h.Poller.Tick(now, 0)
			for _, v := range only[step.Visit](h.out.Effects) {
				if link++; choked {
					h.Poller.Step(now, step.LinkUp{Link: link, Peer: v.Peer, Dialed: true, Visit: true})
				} else {
					h.Poller.Step(now, step.DialFailed{Peer: v.Peer, Visit: true})
				}
			}
			if h.NeedsRoom() {
				closed = now
			}
		}
		if choked != (closed > 0) || choked && closed.Round(time.Minute) != 5*time.Minute {
			t.Errorf("choked: %t, and the swarm is closed after %v", choked, closed)
		}
	}
}

// A key has one dissent, so a dispute that stood for ever could cost a quorum its honest votes.
func TestADisputedPieceIsReadAtAnyRank(t *testing.T) {
	all := fleet(job.Quorum, 16, 3, 40)
	p, shut := all[0], 0
	for p.Budget.Allows(shut) {
		shut++
	}
	p.Vouch(15, shut, Forged)
	p.Vouch(1, shut, True)
	if run(p, 31*time.Second, all); p.Budget.Allows(shut) || !p.State.Ledger.Exposed(15) {
		t.Error("the liar is not exposed")
	}
}

// Its holder does not read it as missing, and so would be a debtor that never delivers.
func TestAHostServesEvenAKnownForgery(t *testing.T) {
	all := fleet(job.Checksum, 4, 1, 1)
	p, host := all[0], all[1]
	host.Offer(0, Forged)
	host.Vouch(2, 0, True)
	host.Vouch(3, 0, True)
	if run(p, 10*time.Second, all); !host.State.Sure(0) || p.Disk[0].Version != Forged {
		t.Errorf("the visitor has %v", p.Disk)
	}
}

// One host has the data, which is no quorum. Only reading back shows that it has what this peer lacks.
func TestADoubtedFileIsReadBack(t *testing.T) {
	all := fleet(job.Checksum, 16, 4, 40)
	p, hosts := all[0], make([]*Peer, 16)
	hosts[1] = all[1]
	for i := range p.Disk {
		hosts[1].Offer(i, True)
	}
	for i := len(p.Disk) - 1; i > 0; i-- {
		p.Offer(i, True)
	}
	p.Disk[5].Version = Forged // behind its back
	if p.Offer(0, True); !p.State.Doubted(0) {
		t.Fatal("the test needs a mismatch")
	}
	if run(p, 2*time.Minute, hosts); !p.State.Complete() {
		t.Errorf("the rot is never found: %v", p.Disk)
	}
}
