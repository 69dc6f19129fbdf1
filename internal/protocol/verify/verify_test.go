package verify_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Peer 0 is the one under test, and the last two lie. With so few pieces it takes no samples.
const peers, liars, pieces = 7, 2, 4

func start(rule job.Rule) *Peer {
	return NewStage(Config(rule, peers, liars, pieces)).NewPeer(0).Start()
}

// read hands in a read, whether or not the budget would have allowed it.
func read(p *Peer, i int, v Version) {
	c := p.Copy(i, v)
	p.Do(func() { p.State.Read(step.PieceRead{Piece: i, Root: c.Root(), Data: c.Data()}) })
}

// A twin is the rules as docs/design/protocol.md states them, worked out from scratch each time.
type twin struct {
	rule    job.Rule
	held    []Version
	own     []bool
	votes   []map[int]Version  // by piece and peer
	recants map[[2]int]Version // by piece and peer: the vote that followed one for a forgery
	doubted bool
}

func (w *twin) allTrue() bool {
	return !slices.ContainsFunc(w.held, func(v Version) bool { return v != True })
}

func (w *twin) confirmed(i int) bool {
	voters := 0
	if w.own[i] {
		voters++
	}
	for peer, v := range w.votes[i] {
		if v == True || w.recants[[2]int{i, peer}] == True {
			voters++
		}
	}
	return voters > liars || w.rule == job.Checksum && w.allTrue()
}

func (w *twin) sure(i int) bool {
	switch w.rule {
	case job.Crash:
		return w.held[i] != None
	case job.Seal: // a page of the table has two roots, and the job has those of the pages
		return w.own[i] || i >= pieces || w.held[pieces+i/2] == True
	}
	return w.own[i] || w.confirmed(i)
}

func (w *twin) exposed(peer int) bool {
	for i, votes := range w.votes {
		if votes[peer] > True && w.sure(i) {
			return true
		}
	}
	return false
}

func (w *twin) lives(i int, v Version) bool {
	for peer, vote := range w.votes[i] {
		if vote == v && !w.exposed(peer) {
			return true
		}
	}
	return false
}

func (w *twin) takes(i int, v Version) bool {
	switch {
	case w.held[i] == None:
		return w.rule == job.Crash || w.rule == job.Checksum || w.sure(i) && v == True
	case w.sure(i):
		return v == True && w.held[i] != True
	}
	return w.lives(i, v) && !w.lives(i, w.held[i])
}

func (w *twin) wantsVouch(i, peer int) bool {
	return (w.rule == job.Quorum || w.rule == job.Checksum && w.doubted) && !w.confirmed(i) && (w.votes[i][peer] == None || w.sure(i) && w.votes[i][peer] != True && w.recants[[2]int{i, peer}] != True)
}

func TestItAgreesWithItsTwin(t *testing.T) {
	for _, rule := range []job.Rule{job.Crash, job.Seal, job.Checksum, job.Quorum} {
		stage, completed := NewStage(Config(rule, peers, liars, pieces)), 0
		for seed := range uint64(300) {
			if err := playBoth(stage.NewPeer(0).Start(), rand.New(rand.NewPCG(seed, 0)), &completed); err != nil {
				t.Fatalf("%s, seed %d: %v", rule, seed, err)
			}
		}
		if completed < 100 {
			t.Errorf("%s: only %d runs came to their end", rule, completed)
		}
	}
}

func playBoth(p *Peer, random *rand.Rand, completed *int) error {
	n := len(p.Disk)
	w := &twin{rule: p.Job.Rule, held: make([]Version, n), own: make([]bool, n), recants: map[[2]int]Version{}}
	for range n {
		w.votes = append(w.votes, map[int]Version{})
	}
	for range 200 {
		i, from, v := random.IntN(n), 1+random.IntN(peers-1), True
		if w.rule != job.Crash && random.IntN(4) > 0 {
			v += Version(random.IntN(3))
		}
		switch dice := random.IntN(30); {
		case dice == 0:
			read(p, i, True)
			w.held[i], w.own[i] = True, true
		case dice < 15:
			want := w.takes(i, v)
			if p.Offer(i, v) != want {
				return fmt.Errorf("%v bytes for piece %d should be taken: %t; the twin is %+v", v, i, want, w)
			} else if want {
				w.held[i] = v
			}
		default:
			if from < peers-liars {
				v = True
			}
			want := w.wantsVouch(i, from)
			if w.exposed(from) && w.votes[i][from] != None && p.State.Ledger.VoteOf(i, from) == nil { // the ledger may drop a root that only the exposed back
				continue
			} else if p.State.WantsVouch(i, from) != want {
				return fmt.Errorf("peer %d's vouch on piece %d should be wanted: %t; the twin is %+v", from, i, want, w)
			} else if counted := p.Vouch(from, i, v); counted && w.votes[i][from] != None {
				w.recants[[2]int{i, from}] = v
			} else if counted { // or it was a second dissent, which is the ledger's business
				w.votes[i][from] = v
			}
		}
		p.Tick(0)
		w.doubted = w.doubted || !slices.Contains(w.held, None) && !w.allTrue()
		complete := true
		for i, slot := range p.Disk {
			want := Slot{Version: w.held[i], Saved: w.held[i] == True && w.sure(i)}
			if complete = complete && want.Saved && (w.rule != job.Quorum || w.confirmed(i)); slot != want || p.State.Sure(i) != w.sure(i) {
				return fmt.Errorf("piece %d is %+v, and sure: %t; the twin is %+v", i, slot, p.State.Sure(i), w)
			}
		}
		if p.State.Complete() != complete {
			return fmt.Errorf("it should be complete: %t; the twin is %+v", complete, w)
		} else if complete {
			*completed++
			return nil
		}
	}
	return nil
}

func TestCompleteWaitsForTheDisk(t *testing.T) {
	p := start(job.Crash)
	p.Slow = true
	for i := range pieces {
		p.Offer(i, True)
	}
	for len(p.Tasks) > 0 {
		if p.State.Complete() {
			t.Fatalf("complete with %v still to be written", p.Tasks)
		}
		p.Finish(p.Tasks[0])
	}
	if !p.State.Complete() {
		t.Error("not complete")
	}
}

func TestAPieceThatRottedWhileThePeerWasDownIsNotHeld(t *testing.T) {
	p := start(job.Crash)
	for i := range pieces {
		p.Offer(i, True)
	}
	p.Watch = func(e step.Effect) {
		if load, ok := e.(step.Load); ok && load.Piece == 2 {
			p.Disk[2].Version = Forged
		}
	}
	if p.Start(); p.State.Complete() || p.State.Held().Has(2) || !p.State.Held().Has(1) {
		t.Fatalf("complete: %t, with %v", p.State.Complete(), p.Disk)
	}
	if p.Offer(2, Forged) || !p.Offer(2, True) || !p.State.Complete() {
		t.Errorf("its root should guard its repair, but the disk has %v", p.Disk)
	}
}

func TestAMatchOfBytesThatAreGoneSettlesNothing(t *testing.T) {
	p := start(job.Checksum)
	for i := range pieces - 1 {
		p.Offer(i, True)
	}
	p.Slow = true
	p.Offer(pieces-1, True)
	p.Finish(p.Tasks[0])
	hash := p.Tasks[0]
	p.Rot(0)
	p.Offer(0, Forged)
	p.Finish(p.Tasks[0])
	if p.Finish(hash); p.State.Sure(0) || p.State.Complete() {
		t.Errorf("a forgery is settled by the sum of the bytes before it: %v", p.Disk)
	}
}

// A forgery that went missing once found out would open the gate.
func TestAKnownForgeryIsKeptButNotOffered(t *testing.T) {
	p := start(job.Checksum)
	for i := range pieces {
		p.Offer(i, Forged)
	}
	for peer := range liars + 1 {
		p.Vouch(1+peer, 0, True)
	}
	if v := p.State; !v.Sure(0) || v.Missing(0) || v.Relayed().Has(0) || !v.Wanted().Has(0) || v.Holding(0).Sure {
		t.Errorf("sure %t, missing %t, relayed %t, wanted %t, vouched %t", v.Sure(0), v.Missing(0), v.Relayed().Has(0), v.Wanted().Has(0), v.Holding(0).Sure)
	}
}

func TestAClaimCountsOnlyUnderItsOwnSignature(t *testing.T) {
	p := start(job.Quorum)
	claim := func(signer int) *wire.Claims {
		return p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, Forged)}})
	}
	for name := 1; name < peers; name++ {
		c := claim(peers - 1)
		if c.Signer = name; p.Note(peers-1, c) != (name == peers-1) {
			t.Errorf("the last peer's claim, in the name of %d, is misjudged", name)
		}
	}
	if p.State.Sure(0) {
		t.Error("one liar made a root sure")
	}
}

func TestASpoiltReadIsMadeAgainAndItsVictimsArePardoned(t *testing.T) {
	p := start(job.Quorum)
	read(p, 0, Forged)
	for signer := 1; signer <= liars+1; signer++ {
		if signer > 1 && !p.State.Ledger.Exposed(1) {
			t.Fatal("the test needs the spoilt read to expose somebody")
		}
		p.Note(signer, p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}}))
	}
	if p.Tick(0); p.Disk[0] != (Slot{Version: True, Saved: true}) || p.State.Ledger.Liars() > 0 || p.Err != "" {
		t.Errorf("the piece is %+v, %d are exposed, and the failure is %q", p.Disk[0], p.State.Ledger.Liars(), p.Err)
	}
	if p.Start(); p.State.Ledger.Liars() > 0 {
		t.Error("the pardon did not outlive a restart")
	}
}

// The spoilt read convicts all who signed the truth.
func TestConvictionsThatWerePardonedAreNotReplayed(t *testing.T) {
	p := start(job.Quorum)
	read(p, 0, Forged)
	p.Do(func() { p.State.Sign([]int{0}) })
	leaves := p.Job.Leaves(0, p.Copy(0, True).Data())
	for signer := 1; signer <= liars; signer++ {
		claims := p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}})
		p.Note(signer, &wire.Opening{Leaves: leaves, Claims: []wire.Claims{*claims}})
	}
	if p.State.Ledger.Convicts() != liars || p.State.Agreed(0) {
		t.Fatal("the test needs those convictions, and they must make no quorum")
	}
	// This is what is left once a sum has failed, and the piece has been read again.
	p.Disk[0], p.Config.Records = Slot{Version: True, Saved: true}, append(p.Config.Records, []byte("p\x00"))
	if p.Start().Tick(0); p.Err != "" || !p.State.Good().Has(0) || p.State.Ledger.Convicts() > 0 {
		t.Errorf("the piece is %+v, and the failure is %q", p.Disk[0], p.Err)
	}
}

// Were they taken, a liar could start the hash over once for each piece, and no verdict would ever wake the backstop.
func TestARivalsBytesWaitForTheFirstVerdict(t *testing.T) {
	const liar = peers - 1
	p := start(job.Checksum)
	p.Offer(0, Other)
	p.Note(liar, p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, Forged)}}))
	if p.Offer(0, Forged) {
		t.Fatal("bytes that nothing speaks against were replaced")
	}
	for i := 1; i < pieces; i++ {
		p.Offer(i, True)
	}
	if p.Tick(time.Second); !p.State.Doubted(0) || !p.State.Takes(0, p.Root(0, Forged)) {
		t.Error("after a mismatch, a root with a voter should replace one with none")
	}
}
