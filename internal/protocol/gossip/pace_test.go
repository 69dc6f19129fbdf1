package gossip_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/gossip"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A listener is peer 0 of 16, of which 6 may lie. Each reads 40 pieces first. Its one neighbour has all the batches.
type listener struct {
	*coretest.Peer
	gossip  *gossip.Gossip
	out     step.Out
	now     time.Duration
	batches map[int][]*wire.Claims // by signer
}

const part = 40

func newListener() *listener {
	l := &listener{Peer: coretest.NewStage(coretest.Config(job.Checksum, 16, 6, 16*part)).NewPeer(0).Start(), batches: map[int][]*wire.Claims{}}
	l.gossip = gossip.New(gossip.Config{View: &l.State.View, Notary: l.State, Links: roomyLinks{}, Out: &l.out,
		Rand: rand.New(rand.NewPCG(1, 1)), Reads: func() []int { return nil }})
	l.gossip.Up(1, 1)
	l.gossip.Tick()
	return l
}

// sign has a peer claim some pieces, in a batch that the neighbour offers. Nothing shows the roots to be false.
func (l *listener) sign(signer, from, to int) {
	var claims []wire.Claim
	for i := from; i < to; i++ {
		claims = append(claims, wire.Claim{Piece: i, Root: dataset.Hash{byte(signer)}})
	}
	seq := len(l.batches[signer])
	l.batches[signer] = append(l.batches[signer], l.Notary(signer).SignClaims(seq, claims))
	l.gossip.Receive(1, &wire.Offer{IDs: []wire.NoteID{{Kind: wire.ClaimsNote, Peer: signer, Seq: seq}}})
}

// listen lets time pass, in which the neighbour answers at once.
func (l *listener) listen(d time.Duration) {
	for end := l.now + d; l.now < end; l.now += step.TickEvery {
		l.gossip.SetTime(l.now)
		l.gossip.Tick()
		for _, want := range sent[*wire.WantNotes](&l.out) {
			for _, id := range want.IDs {
				l.Do(func() { l.gossip.Receive(1, l.batches[id.Peer][id.Seq]) })
				l.gossip.Admitted(id)
			}
		}
	}
}

// sent empties out, and returns its messages of one type.
func sent[M wire.Message](out *step.Out) (messages []M) {
	for _, e := range out.Effects {
		if send, ok := e.(step.Send); ok {
			if m, ok := send.Message.(M); ok {
				messages = append(messages, m)
			}
		}
	}
	out.Reset()
	return messages
}

func TestSignersAreHeardAtThePaceOfAnHonestOne(t *testing.T) {
	const each, liars, seconds = 5 * part, 6, 3
	for signers, heard := range map[int]bool{liars: false, liars + 1: true} {
		l := newListener()
		for signer := 1; signer <= signers; signer++ {
			for i := 0; i < each; i += 10 {
				l.sign(signer, signer*part+i, signer*part+i+10)
			}
		}
		l.listen(seconds * time.Second)
		for signer := 1; signer <= signers; signer++ {
			if n := l.State.Ledger.Claims(signer); heard && n < each || !heard && (n < part || n > each/2) || l.gossip.HoldsBack(signer) == heard {
				t.Errorf("one of %d signers has had %d claims fetched; held back: %t", signers, n, l.gossip.HoldsBack(signer))
			}
		}
		if l.listen(time.Minute); l.State.Ledger.Claims(signers) != each {
			t.Errorf("a minute later, %d of %d claims have come", l.State.Ledger.Claims(signers), each)
		}
	}
}

func TestASignerThatRepeatsItselfIsHeldBack(t *testing.T) {
	l := newListener()
	for to := 1; to < 20; to++ {
		l.sign(2, 0, to)
	}
	l.sign(3, 0, part/2)
	l.sign(3, 0, part/2) // as it would after losing its disk
	if l.listen(400 * time.Millisecond); !l.gossip.HoldsBack(2) || l.gossip.HoldsBack(3) {
		t.Errorf("held back: %t after %d batches, and %t after two", l.gossip.HoldsBack(2), l.State.Ledger.Batches(2), l.gossip.HoldsBack(3))
	}
}

func TestOnlyBatchesOfAnHonestLengthArePassedOn(t *testing.T) {
	l := newListener()
	longest := l.State.Ledger.LongestBatch()
	l.sign(2, 0, 1)
	l.sign(2, 1, longest+2)
	for i := range 2*longest + 1 {
		c := l.Copy(200+i, coretest.True)
		l.Do(func() { l.State.Read(step.PieceRead{Piece: 200 + i, Root: c.Root(), Data: c.Data()}) })
		l.gossip.Claim(200 + i)
	}
	l.listen(time.Second)
	l.gossip.Up(2, 3)
	offered := map[int]int{}
	for _, id := range sent[*wire.Offer](&l.out)[0].IDs {
		offered[id.Peer] = id.Seq + 1
	}
	if offered[0] != 3 || offered[2] != 1 || l.State.Ledger.Batches(2) != 2 {
		t.Errorf("it offers %d of its own 3 batches, and %d of the liar's %d", offered[0], offered[2], l.State.Ledger.Batches(2))
	}
}
