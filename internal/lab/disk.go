package lab

// Faults of the disk. They know nothing of how a peer lays out its state, and
// treat every file alike. All but a snapshot and a sick disk kill the peer first.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// A snapshot is an old disk, kept beside the peer's own.
type snapshot struct {
	saved   *bitset.BitSet
	damaged bool
}

func (p *peer) snapshotDir() string { return p.dir + ".old" }

// takeSnapshot copies the disk as a crash would have left it, and lets the peer go on.
func (p *peer) takeSnapshot() error {
	p.snapshot = &snapshot{saved: p.witness.savedSoFar(), damaged: p.witness.testify().damaged}
	if !p.paused {
		p.pause()
		defer p.resume()
	}
	return replaceTree(p.snapshotDir(), p.dir)
}

// restore brings back the last snapshot, or an empty disk if there is none.
func (p *peer) restore() error {
	if p.snapshot == nil {
		return p.wipe()
	}
	p.tamper(p.snapshot.saved, p.snapshot.damaged)
	return replaceTree(p.dir, p.snapshotDir())
}

func (p *peer) wipe() error {
	p.tamper(bitset.New(0), false)
	return os.RemoveAll(p.dir)
}

// tamper stops the peer, and checks its claims while the evidence is still there.
func (p *peer) tamper(kept *bitset.BitSet, damaged bool) {
	p.kill()
	p.witness.inspect()
	p.witness.diskChanged(kept, damaged)
}

// damage spoils every file that has bytes. Modification times stay, as they would on a failing disk.
func (p *peer) damage(random *rand.Rand, spoil func(f *os.File, size int64, random *rand.Rand) error) error {
	p.tamper(bitset.New(0), true)
	return eachFile(p.dir, func(path string, info fs.FileInfo) error {
		if info.Size() == 0 {
			return nil
		}
		if err := os.Chmod(path, 0o600); err != nil {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		return errors.Join(spoil(f, info.Size(), random), f.Close(), setAttributes(path, info))
	})
}

func flipBits(f *os.File, size int64, random *rand.Rand) error {
	for bit := range 4 { // each flips another bit, so none undoes the last
		b, at := make([]byte, 1), random.Int64N(size)
		if _, err := f.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= 1 << bit
		if _, err := f.WriteAt(b, at); err != nil {
			return err
		}
	}
	return nil
}

func cutShort(f *os.File, size int64, random *rand.Rand) error {
	return f.Truncate(random.Int64N(size))
}

// sicken damages the peer's largest files as they fill, until ctx ends.
func (p *peer) sicken(ctx context.Context, sick SickDisk) {
	type spot struct {
		path string
		at   int64
	}
	left := map[spot]uint64{} // what the damage left there
	for ctx.Err() == nil {
		eachFile(p.dir, func(path string, info fs.FileInfo) error {
			if info.Size() < 16*sick.EveryBytes {
				return nil
			}
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				return nil
			}
			for s := (spot{path, 0}); s.at < info.Size(); s.at += sick.EveryBytes {
				var b [8]byte
				was, damaged := left[s]
				if damaged && !sick.Again {
					continue
				}
				if f.ReadAt(b[:], s.at); binary.BigEndian.Uint64(b[:]) != was { // a hole reads as 0
					b[0] ^= 1
					f.WriteAt(b[:1], s.at)
					left[s] = binary.BigEndian.Uint64(b[:])
				}
			}
			return f.Close()
		})
		time.Sleep(10 * time.Millisecond)
	}
}

// weighDisks notes the space that each peer takes up, if the scenario limits that.
func (r *run) weighDisks() {
	if r.Limits.DiskCopies == 0 {
		return
	}
	inParallel(r.peers, func(p *peer) error {
		var bytes int64
		seen := map[uint64]bool{} // a file may have two names
		eachFile(p.dir, func(_ string, info fs.FileInfo) error {
			if stat := info.Sys().(*syscall.Stat_t); !seen[stat.Ino] {
				seen[stat.Ino], bytes = true, bytes+512*stat.Blocks
			}
			return nil
		})
		p.diskBytes = max(p.diskBytes, bytes)
		return nil
	})
}

// replaceTree makes dst a copy of the files in src.
func replaceTree(dst, src string) error {
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	return eachFile(src, func(path string, info fs.FileInfo) error {
		in, err := os.Open(path)
		if err != nil {
			return err
		}
		defer in.Close()
		path = dst + path[len(src):]
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		out, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(out, in)
		return errors.Join(err, out.Close(), setAttributes(path, info))
	})
}

func setAttributes(path string, like fs.FileInfo) error {
	return errors.Join(os.Chmod(path, like.Mode()), os.Chtimes(path, like.ModTime(), like.ModTime()))
}

// eachFile visits the plain files below dir. It passes over any that vanish: a
// peer may have no folder yet, or take a moment to pause.
func eachFile(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = visit(path, info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
