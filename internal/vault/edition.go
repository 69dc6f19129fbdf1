package vault

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source/folder"
)

// This file completes the version of a file on a local disk with a hash of its bytes. A change time shows every write
// while the disk stays mounted, but a power cut can keep a write and lose its time. So each file is hashed once in each
// mount, and keeps its version across a restart of the machine only if it has kept its bytes. See journal/same-file.md.

// editions has the hash of each file's bytes, in some 60 bytes of memory. It is safe for concurrent use.
type editions struct {
	mu      sync.Mutex
	byName  map[xxh3.Uint128]edition
	hashing map[xxh3.Uint128]chan struct{} // by name; closed when that hash has ended
	sumOf   func(*folder.File) (uint64, error)
}

type edition struct{ stamp, sum, device uint64 }

func newEditions() *editions {
	return &editions{byName: map[xxh3.Uint128]edition{}, hashing: map[xxh3.Uint128]chan struct{}{}, sumOf: sumOf}
}

// known returns the complete version of a file, if it has been hashed as it stands, in the present mount of its disk.
func (e *editions) known(f dataset.File, mount dataset.Mount) (version string, ok bool) {
	e.mu.Lock()
	had := e.byName[xxh3.HashString128(f.Name)]
	e.mu.Unlock()
	if had.stamp != xxh3.HashStringSeed(f.Version, mount.On(had.device)) {
		return "", false
	}
	return dataset.WithSum(f.Version, had.sum), true
}

// of is known, but hashes the file if need be. Callers for one file take turns.
func (e *editions) of(f *folder.File, mount dataset.Mount) (string, error) {
	if version, ok := e.known(f.File, mount); ok {
		return version, nil
	}
	name := xxh3.HashString128(f.Name)
	defer e.awaitTurn(name)()
	if version, ok := e.known(f.File, mount); ok {
		return version, nil
	}
	sum, err := e.sumOf(f)
	if err != nil {
		return "", err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.byName[name] = edition{xxh3.HashStringSeed(f.Version, mount.On(f.Device())), sum, f.Device()}
	return dataset.WithSum(f.Version, sum), nil
}

func (e *editions) awaitTurn(name xxh3.Uint128) (end func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for other := e.hashing[name]; other != nil; other = e.hashing[name] {
		e.mu.Unlock()
		<-other
		e.mu.Lock()
	}
	own := make(chan struct{})
	e.hashing[name] = own
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.hashing, name)
		close(own)
	}
}

// segmentBytes is how much of a file one core hashes at a time. Versions depend on it, so it never changes.
const segmentBytes = 16 << 20

// emptySegment is the hash of a segment that is all hole.
var emptySegment = sync.OnceValue(func() uint64 { return xxh3.Hash(make([]byte, segmentBytes)) })

func sumOf(f *folder.File) (uint64, error) {
	f.Protect()
	sums := make([]byte, (f.Size+segmentBytes-1)/segmentBytes*8)
	workers, failed := errgroup.WithContext(context.Background())
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for n := int64(0); n < int64(len(sums)/8) && failed.Err() == nil; n++ {
		workers.Go(func() error {
			sum, err := sumOfSegment(f, n*segmentBytes, min((n+1)*segmentBytes, f.Size))
			binary.BigEndian.PutUint64(sums[n*8:], sum)
			return err
		})
	}
	err := workers.Wait()
	if err == nil { // a hole may have been punched since the last read
		_, err = f.ReadAt(nil, 0)
	}
	if err != nil && err != io.EOF {
		return 0, err
	}
	return xxh3.Hash(sums), nil
}

func sumOfSegment(f *folder.File, from, to int64) (uint64, error) {
	if to-from == segmentBytes && f.IsHole(from, to) {
		return emptySegment(), nil
	}
	hash := xxh3.New()
	err := eachBlock(f, from, to, func(_ int64, block []byte) error {
		_, err := hash.Write(block)
		return err
	})
	return hash.Sum64(), err
}
