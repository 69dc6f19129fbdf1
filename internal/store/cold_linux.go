package store

import (
	"os"

	"golang.org/x/sys/unix"

	"mete/internal/pool"
)

const (
	coldFrom  = 64 << 10 // a shorter read is not worth a call to ask
	coldAlign = 4096
)

// Large allocations begin on a page, as direct reads need.
var coldBuffers = pool.New(1<<20, 8<<20)

// A coldFile reads past the page cache, unless that has the bytes already.
type coldFile struct{ plain, direct osFile }

// OpenCold opens a file that is to be read once, in no order. Through the page cache a large one
// would push out what the machine's real work needs, and cost several times the processor.
func OpenCold(name string, size int64) (Reader, error) {
	f, err := open(name, os.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return nil, err
	}
	if f.Advise(NoReadAhead, 0, 0); size > cacheBytes {
		if direct, err := open(name, os.O_RDONLY|unix.O_NONBLOCK|unix.O_DIRECT); err == nil {
			return coldFile{f, direct}, nil
		}
	}
	return f, nil
}

func (f coldFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if len(p) >= coldFrom && !f.cached(offset, len(p)) {
		buf := coldBuffers.Get()
		defer coldBuffers.Put(buf)
		for n < len(p) {
			skip := int((offset + int64(n)) % coldAlign)
			size := min((skip+len(p)-n+coldAlign-1)/coldAlign*coldAlign, len(buf))
			got, err := f.direct.ReadAt(buf[:size], offset+int64(n-skip))
			if n += copy(p[n:], buf[min(skip, got):got]); err != nil {
				break // the usual way will tell whether that matters
			}
		}
	}
	rest, err := f.plain.ReadAt(p[n:], offset+int64(n))
	return n + rest, err
}

// cached reports whether most of a range is in memory. Before Linux 6.5 there is no telling, and it says so of all.
func (f coldFile) cached(offset int64, size int) bool {
	var stat unix.Cachestat_t
	err := f.plain.call("look up", func(fd int) error {
		return unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(size)}, &stat, 0)
	})
	return err != nil || 2*int(stat.Cache)*os.Getpagesize() >= size
}

func (f coldFile) Close() error {
	f.direct.Close()
	return f.plain.Close()
}
