package audit

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

func (w *Watcher) noteOutput() {
	if w.look != nil {
		w.look()
		return
	}
	defer w.device.hold()()
	w.noteOwn(w.output())
}

// output hashes the files in order. One that is missing, of another size or not the dataset's spoils the hash.
func (w *Watcher) output() Entry {
	e := Entry{Kind: Output}
	top, err := os.Stat(w.out())
	if err != nil {
		return e
	}
	sum := sha256.New()
	for _, f := range w.Data.files {
		size := int64(-1)
		if has, err := os.Open(filepath.Join(w.out(), f.name)); err == nil {
			size, _ = io.Copy(sum, has)
			if info, err := has.Stat(); err == nil {
				e.N = max(e.N, int(info.ModTime().UnixNano()))
			}
			has.Close()
		}
		if size != int64(len(f.bytes)) {
			fmt.Fprintln(sum, f.name, size)
		}
	}
	if top.IsDir() && len(filesIn(w.out()+"/")) != len(w.Data.files) {
		fmt.Fprintln(sum, "other files")
	}
	if now, err := os.Stat(w.out()); top.IsDir() && err == nil && !os.SameFile(top, now) {
		return w.output() // the tree was swapped, and the old one may have been half removed
	}
	e.Text = fmt.Sprintf("%x", sum.Sum(nil))
	return e
}

// Inspect notes the output, and which chunks lie at their own offset in any file
// of the folder. No process may be running.
func (w *Watcher) Inspect() {
	for _, view := range w.views() {
		if view.noteOutput(); w.look == nil {
			view.noteChunks()
		}
	}
}

func (w *Watcher) noteChunks() {
	defer w.device.hold()()
	type place struct {
		offset int
		first  byte
	}
	wanted, chunks, size := map[place][]int{}, [][]byte{}, w.Data.ChunkSize
	for _, f := range w.Data.files {
		for from := 0; from < len(f.bytes); from += size {
			at := place{from, f.bytes[from]}
			wanted[at], chunks = append(wanted[at], len(chunks)), append(chunks, f.bytes[from:min(from+size, len(f.bytes))])
		}
	}
	found, block, reader := make([]bool, len(chunks)), make([]byte, size), bufio.NewReaderSize(nil, 256<<10)
	for _, path := range filesIn(w.Folder) {
		f, err := os.Open(path)
		if err != nil {
			continue
		}
		reader.Reset(f)
		for from := 0; err == nil; from += size {
			var n int
			n, err = io.ReadFull(reader, block)
			for _, chunk := range wanted[place{from, block[0]}] {
				found[chunk] = found[chunk] || bytes.HasPrefix(block[:n], chunks[chunk])
			}
		}
		f.Close()
	}
	var ranges Ranges
	for chunk, ok := range found {
		if last := len(ranges) - 1; ok && last >= 0 && ranges[last][1] == chunk {
			ranges[last][1]++
		} else if ok {
			ranges = append(ranges, [2]int{chunk, chunk + 1})
		}
	}
	w.noteOwn(Entry{Kind: OnDisk, Ranges: ranges})
}

func filesIn(folder string) (paths []string) {
	filepath.WalkDir(folder, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}
