package store

// This file finds the files of a copy that have certain bytes.

import (
	"bytes"
	"crypto/sha256"
	"io"
	"iter"
	"os"
	"strings"
	"sync"

	"mete/internal/disk"
)

// lookalikes returns the names, by reach, of the files of a set that have a size and a sample. It asks for the sample only if one has the size.
type lookalikes func(size int64, s func() sample) map[reach][]string

// lookalikesIn goes through some files of a copy at the first call, and reads those of a size at the first call for that.
func lookalikesIn(h home, files iter.Seq2[string, reach]) lookalikes {
	type file struct {
		name string
		had  *reach
	}
	bySize := sync.OnceValue(func() map[int64]func() map[sample][]file {
		sized, reaches := map[int64][]file{}, map[reach]*reach{}
		for name, had := range files {
			if info, found, _ := disk.StatIn(h.fs, h.out, name); found && info.Type == 0 {
				if reaches[had] == nil {
					reaches[had] = &reach{had.own, had.way}
				}
				sized[info.Size] = append(sized[info.Size], file{strings.Clone(name), reaches[had]})
			}
		}
		bySize := map[int64]func() map[sample][]file{}
		for size, files := range sized {
			bySize[size] = sync.OnceValue(func() map[sample][]file {
				samples := map[sample][]file{}
				for _, f := range files {
					s := sampleOf(h.fs, disk.Join(h.out, f.name), size)
					samples[s] = append(samples[s], f)
				}
				delete(samples, sample{})
				return samples
			})
		}
		return bySize
	})
	var twins sync.Map // by size and sample, the answers that have several names, which are asked for as often
	return func(size int64, s func() sample) map[reach][]string {
		samples := bySize()[size]
		if samples == nil {
			return nil
		}
		like, key := samples()[s()], [2]any{size, s()}
		if known, ok := twins.Load(key); ok {
			return known.(map[reach][]string)
		}
		names := map[reach][]string{}
		for _, f := range like {
			names[*f.had] = append(names[*f.had], f.name)
		}
		if len(like) > 1 {
			twins.Store(key, names)
		}
		return names
	}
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

// sameBytes compares the whole of two files.
func sameBytes(fsys disk.FS, one, other string) bool {
	var sums [2][]byte
	for i, path := range []string{one, other} {
		f, err := fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return false
		}
		defer f.Close()
		hash := sha256.New()
		if _, err := io.Copy(hash, io.NewSectionReader(f, 0, 1<<62)); err != nil {
			return false
		}
		sums[i] = hash.Sum(nil)
	}
	return bytes.Equal(sums[0], sums[1])
}
