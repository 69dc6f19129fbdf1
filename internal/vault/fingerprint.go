package vault

import (
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"mete/internal/source/folder"
	"mete/internal/tripwire"
)

// This file gives a version to a file whose times prove nothing, by hashing its bytes.
// See journal/bugs/vault-on-squashfs-keeps-old.md.

// fingerprintBlock is the number of bytes behind each hash of a fingerprint.
const fingerprintBlock = 16 << 10

// A fingerprint describes the bytes that a file had when it was last read from end to end.
type fingerprint struct {
	stamp   string         // the version that the file's inode, size and times gave
	mark    tripwire.Mark  // taken before the first byte was read
	begun   uint64         // the value of fingerprints.requests before the first byte was read
	blocks  []xxh3.Uint128 // one for each fingerprintBlock
	version string         // an ETag of stamp and blocks
	refuted atomic.Bool    // a read has found other bytes
}

// fingerprints keeps the last fingerprint of each file. It is safe for concurrent use.
type fingerprints struct {
	requests atomic.Uint64
	slots    sync.Map // of *fingerprintSlot, by name
}

type fingerprintSlot struct {
	hashing chan struct{} // A lock. Fake time would stand still for a goroutine that awaits a mutex.
	last    atomic.Pointer[fingerprint]
}

// of returns a fingerprint of f. If fresh is set, the fingerprint is of the bytes that f has now: the file is hashed again,
// unless its mark proves that needless, or another hash began after this call did. Otherwise the last fingerprint
// will do, which suits a caller that reads through checked.
func (s *fingerprints) of(f *folder.File, fresh bool) (*fingerprint, error) {
	asked := s.requests.Add(1)
	found, ok := s.slots.Load(f.Name)
	if !ok {
		found, _ = s.slots.LoadOrStore(f.Name, &fingerprintSlot{hashing: make(chan struct{}, 1)})
	}
	slot := found.(*fingerprintSlot)
	usable := func() *fingerprint {
		p := slot.last.Load()
		if p == nil || p.stamp != f.Version || p.refuted.Load() || fresh && p.begun < asked && !f.Mark().Proves(p.mark) {
			return nil
		}
		return p
	}
	if p := usable(); p != nil {
		return p, nil
	}
	slot.hashing <- struct{}{}
	defer func() { <-slot.hashing }()
	if p := usable(); p != nil {
		return p, nil
	}
	p := &fingerprint{stamp: f.Version, begun: s.requests.Load(), mark: f.Mark()}
	if err := p.take(f); err != nil {
		return nil, err
	}
	slot.last.Store(p)
	return p, nil
}

// take fills in the hashes and the version.
func (p *fingerprint) take(f *folder.File) error {
	whole := xxh3.New()
	err := eachBlock(f, 0, f.Size, func(_ int64, block []byte) error {
		sum := xxh3.Hash128(block)
		p.blocks = append(p.blocks, sum)
		return binary.Write(whole, binary.BigEndian, sum.Bytes())
	})
	p.version = folder.ETag(p.stamp, whole.Sum128())
	return err
}

// blockBuffers hold several blocks each, to spare system calls.
var blockBuffers = sync.Pool{New: func() any { return new([16 * fingerprintBlock]byte) }}

// eachBlock calls visit with the offset and the bytes of every block that overlaps the range from..to.
func eachBlock(f *folder.File, from, to int64, visit func(off int64, block []byte) error) error {
	buffer := blockBuffers.Get().(*[16 * fingerprintBlock]byte)
	defer blockBuffers.Put(buffer)
	end := min((to+fingerprintBlock-1)/fingerprintBlock*fingerprintBlock, f.Size)
	for off := from / fingerprintBlock * fingerprintBlock; off < end; {
		run := buffer[:min(int64(len(buffer)), end-off)]
		if n, err := f.ReadAt(run, off); n < len(run) && err == io.EOF {
			return folder.Changed(f.Name)
		} else if n < len(run) {
			return err
		}
		for len(run) > 0 {
			n := min(len(run), fingerprintBlock)
			if err := visit(off, run[:n]); err != nil {
				return err
			}
			run, off = run[n:], off+int64(n)
		}
	}
	return nil
}

// checked reads a file, and gives out only the bytes that its fingerprint describes.
type checked struct {
	file  *folder.File
	print *fingerprint
}

func (c checked) ReadAt(b []byte, from int64) (n int, err error) {
	if from >= c.file.Size {
		return 0, io.EOF
	}
	err = eachBlock(c.file, from, from+int64(len(b)), func(off int64, block []byte) error {
		if xxh3.Hash128(block) != c.print.blocks[off/fingerprintBlock] {
			c.print.refuted.Store(true)
			return folder.Changed(c.file.Name)
		}
		n += copy(b[n:], block[max(from-off, 0):])
		return nil
	})
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}
