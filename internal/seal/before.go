package seal

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/runs"
)

// A Before is as much of a seal as the next one's history needs. Unlike a Last, it keeps no list of all the files.
type Before struct {
	table, pages []byte
	listing      []byte // with its times of writing; nil in a seal that has none
	edition      uint32
	history      History
	changes      []byte // of that history
	prints       []runs.Prints
	pieces       map[string][]byte // the table's hashes of each file that has prints
	objects      map[string]string // and its Object
}

// Object returns that of a file from which runs may come.
func (before *Before) Object(name string) string { return before.objects[name] }

// ParseBefore checks and decodes the whole of a seal.
func ParseBefore(b []byte) (*Before, error) {
	t, before, err := splitSeal(b)
	if err != nil {
		return nil, err
	}
	before.takePrints(t, b, func(yield func(dataset.File) bool) {
		for e, err := range decodeListing(bytes.NewReader(before.listing)) {
			if err != nil || !yield(e.File) {
				return
			}
		}
	})
	return before, nil
}

// splitSeal checks a seal's trailer, table and listing. It leaves out a history that is damaged, and the fingerprints.
func splitSeal(b []byte) (*Trailer, *Before, error) {
	tail, _ := ReadTrailer(int64(len(b)), 1, readerOf(b))
	t, err := Parse(tail)
	if err != nil {
		return nil, nil, err
	}
	at := t.filesSection()
	end := at.Offset + at.Size + t.index.Writes.Size
	if end > int64(len(b)) {
		return nil, nil, errDamaged
	}
	before := &Before{table: b[:at.Offset], pages: t.index.Pages, edition: t.Edition(), history: t.History(), pieces: map[string][]byte{}, objects: map[string]string{}}
	if !at.holds(b[at.Offset:][:at.Size]) || !t.holdsWrites(b[at.Offset+at.Size:end]) || !bytes.Equal(hashPages(before.table, int(t.footer.PieceSize)), before.pages) {
		return nil, nil, errDamaged
	} else if t.HasListing() {
		before.listing = b[at.Offset:end]
	}
	n := len(before.history.Changes)
	if before.changes, _ = before.history.Read(n, int64(len(b)), readerOf(b)); !before.history.Holds(n, before.changes) {
		before.history, before.changes = History{}, nil
	}
	return t, before, nil
}

// filesSection returns the listing, or what a seal of an earlier release has in its place.
func (t *Trailer) filesSection() section {
	if t.HasListing() {
		return t.index.Listing
	}
	return t.index.Records
}

func readerOf(b []byte) func(off int64, buf []byte) error {
	return func(off int64, buf []byte) error {
		copy(buf, b[off:])
		return nil
	}
}

// takePrints keeps the fingerprints of a seal that has these files, unless they are absent or damaged.
func (before *Before) takePrints(t *Trailer, b []byte, files iter.Seq[dataset.File]) {
	p := t.index.Prints
	if p.Block < runs.MinBlock || p.Block > runs.MaxBlock || p.Offset < 0 || p.Offset >= int64(len(b)) || p.XXH3 == xxh3.Hash(nil) {
		return
	}
	var found []runs.Prints
	table, rest := before.table, b[p.Offset:]
	for f := range files {
		entries, size := dataset.CountChunks([]dataset.File{f}, int(t.footer.PieceSize)), printsSize(f, p.Block)
		if entries < 0 || entries > int64(len(table)/hashSize) || size > int64(len(rest)) {
			return
		} else if size > 0 && rest[0] == 1 {
			found = append(found, runs.Prints{File: runs.File{Name: f.Name, Size: f.Size}, Block: p.Block, Records: rest[1:size]})
			before.pieces[f.Name], before.objects[f.Name] = table[:entries*hashSize], f.Object
		}
		table, rest = table[entries*hashSize:], rest[size:]
	}
	if xxh3.Hash(b[p.Offset:len(b)-len(rest)]) == p.XXH3 {
		before.prints = found
	}
}
