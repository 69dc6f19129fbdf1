package verify_test

import (
	"reflect"
	"slices"
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestNewsOfADigestComesWithTheVotesAndCannotBeLeftOut(t *testing.T) {
	const claimed, vouched = 0, 1
	p := NewStage(Config(job.Quorum, 7, 2, 8)).NewPeer(0)
	p.Start()
	known := false
	p.State.ShareDigested(func(int) bool { return known })

	batch := p.Notary(1).SignClaims(0, []wire.Claim{{Piece: claimed, Root: p.Root(claimed, True), Digested: true}})
	stripped := *batch
	stripped.Claims = []wire.Claim{{Piece: claimed, Root: p.Root(claimed, True)}}
	var rumoured []int
	p.Watch = func(e step.Effect) {
		if e, ok := e.(step.DigestRumoured); ok {
			rumoured = append(rumoured, e.Piece)
		}
	}
	p.Do(func() {
		if p.State.Note(2, &stripped) {
			t.Error("a relay can leave the news out of a claim")
		}
		p.State.Note(2, batch)
		p.State.Vouch(1, wire.Holding{Piece: vouched, Root: p.Root(vouched, True), Sure: true, Digested: true})
	})
	if !slices.Equal(rumoured, []int{claimed, vouched}) {
		t.Errorf("the node hears of the pieces %v", rumoured)
	}

	ledger := p.State.Ledger
	relayed, err := wire.Decode(wire.Encode(nil, ledger.Shortened(ledger.Batch(1, 0, nil))))
	if err != nil || !reflect.DeepEqual(ledger.Expanded(relayed.(*wire.Claims)), batch) {
		t.Errorf("the claim is not passed on as it was signed (%v)", err)
	}
	if known = true; !p.State.Holding(vouched).Digested {
		t.Error("the node's own vouch lacks the news")
	}
}
