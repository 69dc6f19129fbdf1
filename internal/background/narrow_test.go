package background

import (
	"runtime"
	"testing"
)

func TestOnlyJobsOfSmallFilesNarrowTheProcess(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	const all = 3 * narrowProcessors
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	expect := func(when string, want int) {
		if got := runtime.GOMAXPROCS(0); got != want {
			t.Errorf("%s there are %d processors, not %d", when, got, want)
		}
	}
	endSmall := BeginJob(1e6, 5e9)
	expect("for small files", narrowProcessors)
	endLarge := BeginJob(1e6, 1e12)
	expect("beside large files", all)
	endLarge()
	setProcessors(1)
	expect("while it is idle", 1)
	setProcessors(all)
	expect("when it is busy again", narrowProcessors)
	endSmall()
	expect("afterwards", all)
}
