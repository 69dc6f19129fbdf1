package background

import (
	"os"
	"runtime"
	"sync"
)

// Work on small files is mostly system calls that take the process's own locks, on its descriptors and its page tables.
// Beyond a few processors it costs far more, and ends no sooner. See journal/million-files.md.
const (
	narrowProcessors = 8
	// A job is of small files if it has at least so many, of at most this size on average.
	leastSmallFiles, smallFileBytes = 5000, 32 << 10
)

var processors struct {
	sync.Mutex
	wanted int          // what GOMAXPROCS would be, were it not narrowed
	jobs   map[bool]int // that are at work, by whether they are of small files
}

// BeginJob says that a job is at work, until end is called. While all jobs are of small files, the process uses fewer processors.
func BeginJob(files int, bytes int64) (end func()) {
	small := files >= leastSmallFiles && bytes <= int64(files)*smallFileBytes && os.Getenv("GOMAXPROCS") == ""
	changeProcessors(func() { processors.jobs[small]++ })
	return func() { changeProcessors(func() { processors.jobs[small]-- }) }
}

// setProcessors is runtime.GOMAXPROCS, within the bound that BeginJob may have set.
func setProcessors(n int) {
	if n > 0 {
		changeProcessors(func() { processors.wanted = n })
	}
}

func changeProcessors(change func()) {
	processors.Lock()
	defer processors.Unlock()
	narrowed := func() bool { return processors.jobs[true] > 0 && processors.jobs[false] == 0 }
	if processors.jobs == nil {
		processors.jobs = map[bool]int{}
	}
	if !narrowed() {
		processors.wanted = runtime.GOMAXPROCS(0)
	}
	change()
	n := processors.wanted
	if narrowed() {
		n = min(n, narrowProcessors)
	}
	if n != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(n)
	}
}
