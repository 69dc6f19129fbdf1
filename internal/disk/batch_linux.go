package disk

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file hands the kernel many direct reads in one call, through Linux's native asynchronous I/O.

const (
	batchFiles = 32
	batchBytes = 1 << 20
	maxQueues  = 8
)

// iocb and ioEvent are the kernel's structures, for a little-endian processor. A zero opcode is a read.
type iocb struct {
	data                 uint64
	_                    [3]uint32
	fd                   uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

// A queue is a context of the kernel's, or 0 until it is first needed.
type queue uintptr

// queues holds those that are idle. Each may have batchFiles open, so there are fewer where descriptors are scarce.
var queues = newQueues()

func newQueues() chan queue {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // or else there are none
	idle := make(chan queue, min(maxQueues, limit.Cur/(16*batchFiles)))
	for range cap(idle) {
		idle <- 0
	}
	return idle
}

// idleQueues is how long after the last batch the queues are destroyed. The kernel takes
// a twentieth of a second or more over that, which would otherwise delay the process's exit.
const idleQueues = 10 * time.Millisecond

var releases atomic.Int64

func (q queue) release() {
	queues <- q
	nth := releases.Add(1)
	time.AfterFunc(idleQueues, func() {
		for i := 0; i < cap(queues) && releases.Load() == nth; i++ {
			idle := <-queues
			queues <- 0
			go idle.destroy()
		}
	})
}

// destroy waits for any reads that are under way.
func (q queue) destroy() {
	if q != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(q), 0, 0) // fails only on a bad argument
	}
}

// A batch is the reads that a queue is given at once.
type batch struct {
	blocks   []byte
	used     int // of blocks
	count    int
	reads    [batchFiles]*BatchRead
	starts   [batchFiles]int // in blocks
	requests [batchFiles]iocb
	pointers [batchFiles]*iocb
	events   [batchFiles]ioEvent
}

var batches = sync.Pool{New: func() any { return &batch{blocks: StoredBuffer(batchBytes)} }}

func (o osFS) readBatch(reads []BatchRead) {
	if inMemory(reads[0].Name) {
		o.readFromMemory(reads)
		return
	} else if cap(queues) == 0 {
		return
	}
	q := <-queues
	defer func() { q.release() }()
	if q == 0 {
		if _, _, failed := unix.Syscall(unix.SYS_IO_SETUP, batchFiles, uintptr(unsafe.Pointer(&q)), 0); failed != 0 {
			return
		}
	}
	b := batches.Get().(*batch)
	defer batches.Put(b)
	direct := unix.O_DIRECT // which saves two calls for each file, until the kernel does not vouch for one
	for i := range reads {
		size := (len(reads[i].Into) + Block - 1) / Block * Block
		if b.count == batchFiles || b.used+size > batchBytes {
			b.run(&q)
		}
		if size > batchBytes || reads[i].Name == "" {
			continue
		}
		fd, err := o.openRaw(reads[i].Name, unix.O_RDONLY|direct)
		if errors.Is(err, unix.EINVAL) && direct != 0 {
			direct = 0
			fd, err = o.openRaw(reads[i].Name, unix.O_RDONLY)
		}
		if err != nil {
			continue
		} else if direct != 0 && !isDirect(fd) {
			direct = 0
			_ = changeFlags(fd, 0, unix.O_DIRECT) // or else the read fails, and the caller repeats it
		}
		if direct == 0 {
			bypassCache(fd, 0, int64(size))
		}
		b.add(&reads[i], fd, size)
	}
	b.run(&q)
}

// readFromMemory is for a disk that is its own cache.
func (o osFS) readFromMemory(reads []BatchRead) {
	for i, r := range reads {
		if r.Name == "" {
			continue
		}
		if f, err := OpenBriefly(o, r.Name, unix.O_RDONLY); err == nil {
			_, err = f.ReadAt(r.Into, 0)
			reads[i].Done = errors.Join(err, f.Close()) == nil
		}
	}
}

// isDirect reports whether the kernel vouches that direct reads of a file come from the disk.
func isDirect(fd int) bool {
	known, fits := directReads(fd)
	return known && fits
}

func (b *batch) add(read *BatchRead, fd, size int) {
	blocks, n := b.blocks[b.used:][:size], b.count
	touch(blocks)
	b.requests[n] = iocb{data: uint64(n), fd: uint32(fd), buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(blocks)))), size: uint64(size), offset: 0}
	b.reads[n], b.starts[n], b.pointers[n] = read, b.used, &b.requests[n]
	b.count, b.used = n+1, b.used+size
}

// run makes the reads, waits for all that have begun, and empties the batch.
func (b *batch) run(q *queue) {
	if b.count == 0 {
		return
	}
	pending, _, failed := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(*q), uintptr(b.count), uintptr(unsafe.Pointer(&b.pointers)))
	for failed == 0 && pending > 0 {
		ended, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, uintptr(*q), pending, pending, uintptr(unsafe.Pointer(&b.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			q.destroy() // so that blocks may be used again
			*q = 0
			break
		}
		for _, e := range b.events[:ended] {
			if read := b.reads[e.data]; e.result >= int64(len(read.Into)) {
				copy(read.Into, b.blocks[b.starts[e.data]:])
				read.Done = true
			}
		}
		pending -= ended
	}
	for _, request := range b.requests[:b.count] {
		unix.Close(int(request.fd))
	}
	clear(b.reads[:])
	b.count, b.used = 0, 0
}
