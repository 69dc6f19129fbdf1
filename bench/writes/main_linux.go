// Writes races the ways in which several threads can fill one file with pieces in random
// order, and read each back. journal/line-rate.md has the outcome.
//
//	go run ./bench/writes /dev/shm /var/tmp
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const piece, pieces, size = 300_000, 5000, piece * pieces

// A trial is one file, which is also mapped whole.
type trial struct {
	*os.File
	whole []byte
	turn  sync.Mutex
}

var ways = []struct {
	name  string
	write func(t *trial, data []byte, at int)
}{
	{"pwrite", (*trial).pwrite},
	{"pwrite, in turn", func(t *trial, data []byte, at int) {
		t.turn.Lock()
		defer t.turn.Unlock()
		t.pwrite(data, at)
	}},
	{"a mapping for each piece", (*trial).mapPiece},
	{"pwrite if free, else that", func(t *trial, data []byte, at int) {
		if !t.turn.TryLock() {
			t.mapPiece(data, at)
			return
		}
		defer t.turn.Unlock()
		t.pwrite(data, at)
	}},
	{"one mapping, kept", func(t *trial, data []byte, at int) { fill(t.whole[at-at%os.Getpagesize():at+piece], data) }},
}

func (t *trial) pwrite(data []byte, at int) { must(t.WriteAt(data, int64(at))) }

func (t *trial) mapPiece(data []byte, at int) {
	view := t.view(at-at%os.Getpagesize(), at+piece)
	fill(view, data)
	check(unix.Munmap(view))
}

func (t *trial) view(from, to int) []byte {
	return must(unix.Mmap(int(t.Fd()), int64(from), to-from, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
}

// fill puts data at the end of a view. Asking for the pages first saves a fault for each.
func fill(view, data []byte) {
	check(unix.Madvise(view, unix.MADV_POPULATE_WRITE))
	copy(view[len(view)-len(data):], data)
}

func main() {
	for _, folder := range os.Args[1:] {
		for _, way := range ways {
			fmt.Printf("%s, %s:", folder, way.name)
			for _, threads := range []int{1, 4} {
				took, used := race(folder, threads, way.write)
				fmt.Printf("  %d threads %.2f GB/s, %.2f s/GB", threads, size/1e9/took.Seconds(), used.Seconds()/(size/1e9))
			}
			fmt.Println()
		}
	}
}

func race(folder string, threads int, write func(*trial, []byte, int)) (took, used time.Duration) {
	t := &trial{File: must(os.CreateTemp(folder, "mete-writes-*"))}
	defer t.Close()
	check(os.Remove(t.Name()))
	check(t.Truncate(size))
	fd, disk := int(t.Fd()), unix.Statfs_t{}
	if check(unix.Fstatfs(fd, &disk)); disk.Type != unix.TMPFS_MAGIC { // as the store does
		check(unix.Fallocate(fd, 0, 0, size))
	}
	check(unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM))
	t.whole = t.view(0, size)

	began, before, order := time.Now(), processorTime(), rand.Perm(pieces)
	var writers sync.WaitGroup
	for first := range threads {
		writers.Go(func() {
			data, back := make([]byte, piece), make([]byte, piece)
			for n := first; n < pieces; n += threads {
				write(t, data, order[n]*piece)
				check(unix.SyncFileRange(fd, int64(order[n]*piece), piece, unix.SYNC_FILE_RANGE_WRITE))
				must(t.ReadAt(back, int64(order[n]*piece)))
			}
		})
	}
	writers.Wait()
	check(unix.Munmap(t.whole))
	check(t.Sync())
	return time.Since(began), processorTime() - before
}

func processorTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
