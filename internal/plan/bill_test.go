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
