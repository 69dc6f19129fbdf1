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
	"mete/internal/protocol/verify"
	"mete/internal/sim"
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

// A twin is the rules as docs/protocol.md states them, worked out from scratch each time.
type twin struct {
	rule    job.Rule
	held    []Version
	own     []bool
	votes   []map[int]Version // by piece and peer
	doubted bool
}

func (w *twin) allTrue() bool {
	return !slices.ContainsFunc(w.held, func(v Version) bool { return v != True })
}

func (w *twin) sure(i int) bool {
	voters := 0
	for _, v := range w.votes[i] {
		if v == True {
			voters++
		}
	}
	switch w.rule {
	case job.Crash:
		return w.held[i] != None
	case job.Seal: // a page of the table has two roots, and the job has those of the pages
		return w.own[i] || i >= pieces || w.held[pieces+i/2] == True
	}
	return w.own[i] || voters > liars || w.rule == job.Checksum && w.allTrue()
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
	return (w.rule == job.Quorum || w.rule == job.Checksum && w.doubted) && !w.sure(i) && !w.exposed(peer) && w.votes[i][peer] == None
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
	w := &twin{rule: p.Job.Rule, held: make([]Version, n), own: make([]bool, n)}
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
			if p.State.WantsVouch(i, from) != want {
				return fmt.Errorf("peer %d's vouch on piece %d should be wanted: %t; the twin is %+v", from, i, want, w)
			} else if p.Vouch(from, i, v) { // or it was a second dissent, which is the ledger's business
				w.votes[i][from] = v
			}
		}
		p.Tick(0)
		w.doubted = w.doubted || !slices.Contains(w.held, None) && !w.allTrue()
		complete := true
		for i, slot := range p.Disk {
			want := Slot{Version: w.held[i], Saved: w.held[i] == True && w.sure(i)}
			if complete = complete && want.Saved; slot != want || p.State.Sure(i) != w.sure(i) {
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
		if c.Signer = name; p.Note(c) != (name == peers-1) {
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
		p.Note(p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}}))
	}
	if p.Tick(0); p.Disk[0] != (Slot{Version: True, Saved: true}) || p.State.Ledger.Liars() > 0 || p.Err != "" {
		t.Errorf("the piece is %+v, %d are exposed, and the failure is %q", p.Disk[0], p.State.Ledger.Liars(), p.Err)
	}
	if p.Start(); p.State.Ledger.Liars() > 0 {
		t.Error("the pardon did not outlive a restart")
	}
}

// The spoilt read convicts all who signed the truth, and so makes a quorum for itself.
func TestConvictionsThatWerePardonedAreNotReplayed(t *testing.T) {
	p := start(job.Quorum)
	read(p, 0, Forged)
	p.Do(func() { p.State.Sign([]int{0}) })
	for signer := 1; signer <= liars; signer++ {
		claims := p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}})
		p.Show(0, True, claims)
	}
	if !p.State.Agreed(0) {
		t.Fatal("the test needs that quorum")
	}
	// This is what is left once a sum has failed, and the piece has been read again.
	p.Disk[0], p.Config.Records = Slot{Version: True, Saved: true}, append(p.Config.Records, []byte("p\x00"))
	if p.Start().Tick(0); p.Err != "" || !p.State.Good().Has(0) {
		t.Errorf("the piece is %+v, and the failure is %q", p.Disk[0], p.Err)
	}
}

// Were they taken, a liar could start the hash over once for each piece, and no verdict would ever wake the backstop.
func TestARivalsBytesWaitForTheFirstVerdict(t *testing.T) {
	const liar = peers - 1
	p := start(job.Checksum)
	p.Offer(0, Other)
	p.Note(p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, Forged)}}))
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

func TestARestartOffersAtOnceButHashesBeforeItTrusts(t *testing.T) {
	for _, rotten := range []bool{false, true} {
		p := start(job.Checksum)
		for i := range pieces {
			p.Offer(i, True)
		}
		loads, complete := 0, false
		p.Watch = func(e step.Effect) {
			switch e.(type) {
			case step.Load:
				if loads++; loads == 1 && p.State.Relayed().Count(0, pieces) != pieces {
					t.Error("some pieces wait to be hashed before they are offered")
				}
				if rotten {
					p.Disk[2].Version = Forged
				}
			case step.Complete:
				complete = true
			}
		}
		if p.Start(); loads != pieces || complete == rotten || p.State.Held().Has(2) == rotten || p.State.Doubting() {
			t.Errorf("rotten %v: %d loads, complete %v, doubting %v", rotten, loads, complete, p.State.Doubting())
		}
	}
}

// Liars that fall one by one take the hash back each time. No pass, and no backstop, waits for them all.
func TestEachReadEarnsOneHash(t *testing.T) {
	const liar = peers - 1
	p := start(job.Checksum)
	for i := range pieces {
		p.Offer(i, Other)
	}
	read(p, pieces-1, True)
	read(p, pieces-1, True) // which has nothing more to hash
	p.Slow = true
	for n, v := range []Version{Forged, True} {
		p.Vouch(liar-n, 0, v)
		if !p.Offer(0, v) {
			t.Fatalf("%v bytes are not taken", v)
		}
		if p.Finish(p.Tasks[0]); p.State.Hashing() != (n == 0) {
			t.Errorf("hash %d is worth waiting for: %t", n, n != 0)
		}
		p.Finish(p.Tasks[0])
		p.Note(p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: pieces - 1, Root: p.Root(pieces-1, Forged)}}))
		p.Tick(0) // that exposes the liar
	}
}

// Each liar may have one piece read back at a time, so together they can keep a queue for ever.
func TestComplaintsDoNotKeepARestartedPeerFromFinishing(t *testing.T) {
	const pieces, complainers = 40, 8
	stage := NewStage(Config(job.Quorum, 20, complainers, pieces))
	var out step.Out
	s := verify.New(stage.Notary(0), &out, wire.Nonce{}, verify.Reuse{})
	var left []step.Held
	for i := range pieces {
		left = append(left, step.Held{Index: i, Root: stage.Root(i, True), Settled: true})
	}
	s.Recover(left, nil)
	for i := range complainers {
		var complain func([]byte)
		complain = func([]byte) { s.Load(i, complain) }
		complain(nil)
	}
	for n := 0; n < len(out.Effects) && n < 4*pieces; n++ {
		if load, ok := out.Effects[n].(step.Load); ok {
			c := stage.Copy(load.Piece, True)
			s.Loaded(step.Loaded{Piece: load.Piece, Root: c.Root(), Data: c.Data()})
		}
	}
	if s.Conclude(); !s.Complete() {
		t.Error("the pieces that it recovered were never hashed")
	}
}

// Each request for a rotten piece says again that it is unreadable, and liars can ask without a pause.
func TestARottenPieceIsDroppedHoweverOftenItIsAskedFor(t *testing.T) {
	stage := NewStage(Config(job.Quorum, peers, liars, pieces))
	s := verify.New(stage.Notary(0), new(step.Out), wire.Nonce{}, verify.Reuse{})
	s.Recover([]step.Held{{Index: 0, Root: stage.Root(0, True), Settled: true}}, nil)
	s.Unreadable(0)
	s.Loaded(step.Loaded{Piece: 0, Root: stage.Root(0, True), Data: stage.Copy(0, True).Data()}) // from before the doubt
	s.Unreadable(0)
	s.Loaded(step.Loaded{Piece: 0})
	if s.Held().Has(0) {
		t.Error("it still holds a piece that it could not read back")
	}
}

// The roots on a long page are learnt a slice at a time, and the last of them may show up a bad read.
func TestACopyIsNotCompleteUntilAllOfTheSealIsHeldAgainstIt(t *testing.T) {
	const pieces = 5000
	c := Config(job.Seal, peers, liars, 0)
	c.ChunkSize, c.Files = 32*pieces, slices.Repeat([]sim.File{{Size: 1}}, pieces)
	p := NewStage(c).NewPeer(0).Start()
	for i := range pieces - 1 {
		read(p, i, True)
	}
	read(p, pieces-1, Forged)
	if p.Offer(pieces, True); p.State.Complete() {
		t.Error("it is complete with a bad read")
	}
	for range 2 {
		p.Tick(0)
	}
	if !p.State.Complete() || p.Disk[pieces-1].Version != True {
		t.Error("the bad read was not mended")
	}
}
