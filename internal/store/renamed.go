package store

// This file finds the old name of a file that a release has renamed, where the new copy does not share its inode and so has nothing of its access.

import (
	"crypto/sha256"
	"iter"
	"os"
	"strings"
	"sync"

	"mete/internal/disk"
)

// opensMore reports whether one access lets anybody read or write whom another does not.
func opensMore(gets, had disk.Access) bool {
	const write disk.Use = 2
	return gets.Exceeds(disk.Read, had, disk.Read) || gets.Exceeds(write, had, write)
}

// asCopied returns the Base of a new file, without whatever was denied to a file of the last copy that looks like it and that the dataset no longer has.
// It reads nothing unless such a file of the same size was more closed than the new one would be.
func (p *accessPlan) asCopied(name string, g grant, size int64) disk.Access {
	gets := p.last.rules.Apply(g.entry(name))
	for had, files := range p.withdrawn() {
		if size == 0 || !opensMore(gets, had) {
			continue
		} else if samples := files()[size]; samples != nil && samples()[sampleOf(p.fs, disk.Join(p.files.stage, name), size)] {
			g.Base = g.Base.Intersect(had)
			g.Base.ACL = disk.BeyondMode(g.Base.ACL)
		}
	}
	return g.Base
}

// lookalikes has the samples of some files, by size.
type lookalikes map[int64]func() map[sample]bool

// eachWithdrawn yields the last copy's files that the dataset no longer has, with the access that the operator allowed them.
func (p *accessPlan) eachWithdrawn() iter.Seq2[string, disk.Access] {
	return func(yield func(string, disk.Access) bool) {
		find := p.files.index.Finder()
		for name, g := range p.last.grants.All() {
			if _, listed := find(name); !listed && !g.Folder && !g.Unknown && !yield(name, p.last.rules.Apply(g.entry(name))) {
				return
			}
		}
	}
}

// indexWithdrawn sorts those files by that access. It looks at none until it is asked.
func (p *accessPlan) indexWithdrawn() map[disk.Access]func() lookalikes {
	all := map[disk.Access]func() lookalikes{}
	for _, had := range p.eachWithdrawn() {
		if all[had] == nil {
			all[had] = sync.OnceValue(func() lookalikes { return p.withdrawnWith(had) })
		}
	}
	return all
}

func (p *accessPlan) withdrawnWith(wanted disk.Access) lookalikes {
	names, all := map[int64][]string{}, lookalikes{}
	for name, had := range p.eachWithdrawn() {
		if had != wanted {
			continue
		} else if info, found, _ := disk.StatIn(p.fs, p.last.out, name); found && info.Type == 0 {
			names[info.Size] = append(names[info.Size], strings.Clone(name))
		}
	}
	for size, names := range names {
		all[size] = sync.OnceValue(func() map[sample]bool {
			samples := map[sample]bool{}
			for _, name := range names {
				samples[sampleOf(p.fs, disk.Join(p.last.out, name), size)] = true
			}
			delete(samples, sample{})
			return samples
		})
	}
	return all
}

// A sample is a hash of the start, the middle and the end of a file, or zero if that cannot be read. A false match can only close a file.
type sample [sha256.Size]byte

func sampleOf(fsys disk.FS, path string, size int64) sample {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return sample{}
	}
	defer f.Close()
	hash, part := sha256.New(), make([]byte, min(size, 64<<10))
	last := size - int64(len(part))
	for _, at := range []int64{0, last / 2, last} {
		if n, _ := f.ReadAt(part, at); n < len(part) {
			return sample{}
		}
		hash.Write(part)
	}
	return sample(hash.Sum(nil))
}
