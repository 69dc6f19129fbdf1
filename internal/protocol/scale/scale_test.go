package scale

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
)

var (
	peers     = flag.Int("peers", 10_000, "the size of the fleet")
	gigabytes = flag.Int64("gigabytes", 1000, "the size of the dataset")
	length    = flag.Duration("night", 10*time.Minute, "how long the links take to bring it")
)

var rules = []job.Rule{job.Crash, job.Seal, job.Checksum, job.Quorum}

func BenchmarkNight(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, rule := range rules {
		for _, name := range []string{"quiet", "bad"} {
			b.Run(string(rule)+"/"+name, func(b *testing.B) {
				runtime.LockOSThread()
				n := newNight(b, rule, *peers, *gigabytes*1e9, *length)
				n.bad = name == "bad"
				n.play()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(slices.Max(slices.Collect(maps.Values(n.longest))).Seconds()*1e3, "longest-ms")
				b.ReportMetric(n.startup.Seconds()*1e3, "start-ms")
				b.ReportMetric(n.total.Seconds(), "core-s")
				b.ReportMetric(float64(n.memory())/(1<<20), "MiB")
				maps.DeleteFunc(n.longest, func(_ string, took time.Duration) bool { return took < time.Millisecond })
				b.Logf("in %v and %d steps, %d took over 2 ms and %d over 10; the longest: %v", n.now, n.steps, n.over[0], n.over[1], n.longest)
			})
		}
	}
}

// The benchmark is seldom run, so a small night keeps it working.
// Its seal has more roots on one page than one step learns.
func TestASmallNightEnds(t *testing.T) {
	for _, rule := range rules {
		t.Run(string(rule), func(t *testing.T) {
			n := newNight(t, rule, 100, 2e9, 5*time.Second)
			if n.play(); n.served == 0 || n.hero.peer.Status().ReadBytes > n.job.Layout.Bytes()/2 {
				t.Errorf("it served %d pieces, and read %d bytes", n.served, n.hero.peer.Status().ReadBytes)
			}
		})
	}
}
