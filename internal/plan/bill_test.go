package plan

import (
	"testing"
	"time"

	"mete/internal/source"
)

func TestUnderASealOnlyIdleMembersList(t *testing.T) {
	const daily = 24 * 60 / 5 // in a large fleet
	for sealed, want := range map[bool]int64{false: 10_000 * daily, true: 200 * daily} {
		q := Question{Sealed: sealed, Peers: 200, Followers: 9800}
		q.Every, q.Pages = time.Minute, []source.Page{{Kind: source.KeysPage}}
		if got := q.idleDay().Lists; got != want {
			t.Errorf("with a seal (%t), an idle day takes %d LISTs, not %d", sealed, got, want)
		}
	}
}

func TestALargeFleetIsWarnedOfListingALargeTree(t *testing.T) {
	for peers, want := range map[int]int{8: 0, 800: 1} {
		q, p := Question{Peers: peers, Pages: make([]source.Page, 1000)}, new(Plan)
		if lists := q.bill(q.listing(), peers).Lists; lists != int64(2000*peers) {
			t.Errorf("%d nodes make %d LISTs for a tree of 1,000 pages", peers, lists)
		}
		if q.weighListings(p); len(p.Warnings) != want {
			t.Errorf("%d nodes get the warnings %q", peers, p.Warnings)
		}
	}
}

func TestIdleAgentsPayOnlyForAPointerWhoseVersionProvesNothing(t *testing.T) {
	for again, want := range map[time.Duration]int64{0: 0, time.Hour: 800 * 24, time.Nanosecond: 800 * 24 * 60} {
		q := Question{Documents: []source.Upkeep{{Bytes: 800, Again: again}}, Peers: 800, Every: time.Minute, ChunkSize: 10_000}
		if b := q.idleDay(); b.Chunks != want || b.Reads+b.Asks != 800*24*60 {
			t.Errorf("with a pointer that is read again after %v, an idle day takes %d chunks and %d requests", again, b.Chunks, b.Reads+b.Asks)
		}
	}
}
