package seal

import (
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestAChangeWithTheSameWeakHashIsNotBelieved(t *testing.T) {
	t.Parallel()
	now := firstNight(t, true).next(t)
	h := now.trailer.History()
	b, _ := now.changes(1)
	if !h.Vouched(1) || !h.Holds(1, b) {
		t.Fatal("the true change has no strong hash, or does not match it")
	}
	forged := slices.Clone(b)
	forged[0]++
	if h.Changes[0].XXH3 = uint32(xxh3.Hash(forged[:h.size(1)])); h.Holds(1, forged) {
		t.Error("the forged change was believed")
	}
}

func TestTheHistoryFillsTheTrailersLastChunkAndTakesNoOther(t *testing.T) {
	t.Parallel()
	now := firstNight(t, true)
	for range 8 {
		now = now.next(t)
		bare := now.trailer.index
		bare.History.Head = nil
		size, h := int(now.trailer.footer.TrailerSize), now.trailer.History()
		room := (len(zip(bare))+footerSize+historyChunk-1)/historyChunk*historyChunk - size
		if room < 0 || room > historyChunk/10 && h.Range(len(h.Changes)).Size > 0 {
			t.Errorf("with %d changes, a trailer of %d bytes leaves %d of its chunks' room", len(h.Changes), size, room)
		}
	}
}
