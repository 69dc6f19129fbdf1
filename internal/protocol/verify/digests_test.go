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
	const claimed, vouched, plain, last = 0, 1, 2, 3
	tag, other := wire.DigestTag{1}, wire.DigestTag{2}
	p := NewStage(Config(job.Quorum, 7, 2, 8)).NewPeer(0)
	p.Start()
	var known wire.DigestTag
	p.State.ShareDigested(func(int) wire.DigestTag { return known })

	batch := p.Notary(1).SignClaims(0, []wire.Claim{{Piece: claimed, Root: p.Root(claimed, True), Digested: tag},
		{Piece: plain, Root: p.Root(plain, True)}, {Piece: last, Root: p.Root(last, True), Digested: other}})
	var rumoured []step.DigestRumoured
	p.Watch = func(e step.Effect) {
		if e, ok := e.(step.DigestRumoured); ok {
			rumoured = append(rumoured, e)
		}
	}
	p.Do(func() {
		for _, instead := range []wire.DigestTag{{}, other} {
			altered := *batch
			altered.Claims = slices.Clone(batch.Claims)
			if altered.Claims[0].Digested = instead; p.State.Note(2, &altered) {
				t.Errorf("a relay can change a claim's tag to %x", instead)
			}
		}
		p.State.Note(2, batch)
		known = other // which must not hide the next
		p.State.Vouch(1, wire.Holding{Piece: vouched, Root: p.Root(vouched, True), Sure: true, Digested: tag})
	})
	if !slices.Equal(rumoured, []step.DigestRumoured{{Piece: claimed, Tag: tag}, {Piece: last, Tag: other}, {Piece: vouched, Tag: tag}}) {
		t.Errorf("the node hears of the pieces %v", rumoured)
	}

	ledger := p.State.Ledger
	relayed, err := wire.Decode(wire.Encode(nil, ledger.Shortened(ledger.Batch(1, 0, nil))))
	if err != nil || !reflect.DeepEqual(ledger.Expanded(relayed.(*wire.Claims)), batch) {
		t.Errorf("the claim is not passed on as it was signed (%v)", err)
	}
	if p.State.Holding(vouched).Digested != known {
		t.Error("the node's own vouch lacks the news")
	}
}
