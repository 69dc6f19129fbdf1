package background

import "testing"

func TestTheLimitLeavesRoomInProportionAndKeepsToThePromise(t *testing.T) {
	t.Parallel()
	const mib, overhead = 1 << 20, 20 << 20
	for live := uint64(mib); live < 8000*mib; live += mib {
		limit := limitFor(live, overhead, 0)
		if limit < overhead+live+live/16 {
			t.Fatalf("with %d MiB live, a limit of %d MiB would have the collector run all the time", live/mib, limit/mib)
		}
		if live <= 300*mib && limitFor(live, overhead, 700_000) < overhead+live+live/3 {
			t.Fatalf("with %d MiB live, a job that is too large for one step is held to that", live/mib)
		}
		if leap := int64(limitFor(live+mib, overhead, 500_000)) - int64(limitFor(live, overhead, 500_000)); leap > 2*mib {
			t.Fatalf("with %d MiB live, one more raises the limit by %d MiB", live/mib, leap/mib)
		}
		if live <= 165*mib && limit+uncounted > 256*mib || live <= 390*mib && limit+uncounted > 512*mib {
			t.Fatalf("with %d MiB live, the limit is %d MiB", live/mib, limit/mib)
		}
	}
}
