package budget_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
)

// Under the direct rule the backstop does all the reading, and each piece that waits for the disk is in memory.
func TestReadingWaitsForASlowDisk(t *testing.T) {
	const pieces = 300
	p := NewStage(Config(job.Direct, 4, 2, pieces)).NewPeer(0).Start()
	p.Slow = true
	finish := func(kind TaskKind) (n int) {
		for ; ; n++ {
			at := slices.IndexFunc(p.Tasks, func(t Task) bool { return t.Kind == kind })
			if at < 0 {
				return n
			}
			p.Finish(p.Tasks[at])
		}
	}
	read := 0
	for range 100 {
		p.Tick(time.Second)
		read += finish(Read)
	}
	if read == 0 || read > 70 {
		t.Fatalf("%d pieces were read while the disk took none", read)
	}
	for finish(Store) > 0 { // with no tick
		read += finish(Read)
	}
	if read != pieces {
		t.Errorf("%d pieces of %d were read once it had caught up", read, pieces)
	}
}
