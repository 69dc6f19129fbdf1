package sim

import (
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestAPeerBehindAStaleCacheFinishesUnderASeal(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Seal, 4, 60)
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
	broken := allDone(Run(c))
	if broken != nil && !strings.Contains(broken.Error(), "gives up on a sound job") {
		t.Fatal(broken)
	}
	knownbug.Expect(t, "seal-fails-stale-peer", broken)
}
