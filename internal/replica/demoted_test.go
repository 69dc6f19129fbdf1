package replica

import (
	"fmt"
	"testing"

	"mete/internal/depot"
	"mete/internal/knownbug"
)

func TestAnIdleRunUnderTheCrashRuleKeepsACopyTrusted(t *testing.T) {
	t.Parallel()
	j, weaker := newJob(t, nil), newJob(t, byCrashRule)
	out := save(t, j, j.Layout.Pieces(), true)
	all := inherit(t, out, weaker)
	work(t, out, weaker, func(d *depot.Depot) { check(t, d.Publish()) })
	var broken error
	if kept := inherit(t, out, j); kept < all {
		broken = fmt.Errorf("it keeps %d bytes of the %d that its own quorums had settled", kept, all)
	}
	knownbug.Expect(t, "weaker-rerun-demotes-finished-copy", broken)
}
