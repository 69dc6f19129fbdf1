package replica

import (
	"testing"

	"mete/internal/depot"
)

func TestAnIdleRunUnderTheCrashRuleKeepsACopyTrusted(t *testing.T) {
	t.Parallel()
	j, weaker := newJob(t, nil), newJob(t, byCrashRule)
	out := save(t, j, j.Layout.Pieces(), true)
	all := inherit(t, out, weaker)
	work(t, out, weaker, func(d *depot.Depot) { publish(t, d, weaker) })
	if kept := inherit(t, out, j); kept < all {
		t.Errorf("it keeps %d bytes of the %d that its own quorums had settled", kept, all)
	}
}
