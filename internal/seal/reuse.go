package seal

import (
	"bytes"

	"mete/internal/dataset"
)

// A Last is an earlier seal, from which a new one takes the hashes of unchanged files.
type Last struct {
	// Unchanged reports whether a file that has kept its name and size has kept its bytes. ParseLast sets it to go by the vault's word.
	Unchanged func(was, is Entry) bool

	format    uint32
	pieceSize int
	files     map[string]hashed
}

type hashed struct {
	Entry
	hashes []byte
}

// ParseLast checks and decodes the whole of a seal.
func ParseLast(b []byte) (*Last, error) {
	tail, _ := ReadTrailer(int64(len(b)), 1, func(off int64, buf []byte) error {
		copy(buf, b[off:])
		return nil
	})
	t, err := Parse(tail)
	if err != nil {
		return nil, err
	}
	l := &Last{Unchanged: func(was, is Entry) bool { return was.Same(is.File) }, format: t.footer.Format, pieceSize: int(t.footer.PieceSize), files: map[string]hashed{}}
	at, decode := t.index.Listing, collectListing
	if at.Size == 0 {
		at, decode = t.index.Records, importRecords
	}
	if at.Offset+at.Size > int64(len(b)) {
		return nil, errDamaged
	}
	table, listing := b[:at.Offset], b[at.Offset:][:at.Size]
	if !at.holds(listing) || !bytes.Equal(hashPages(table, l.pieceSize), t.index.Pages) {
		return nil, errDamaged
	}
	entries, err := decode(listing)
	if err != nil {
		return nil, errDamaged
	}
	for _, e := range entries {
		if e.Size == 0 {
			continue
		}
		pieces := (e.Size-1)/int64(l.pieceSize) + 1
		if e.Size < 0 || pieces > int64(len(table)/hashSize) {
			return nil, errDamaged
		}
		l.files[e.Name], table = hashed{e, table[:pieces*hashSize]}, table[pieces*hashSize:]
	}
	return l, nil
}

func collectListing(b []byte) (entries []Entry, err error) {
	for e, err := range decodeListing(bytes.NewReader(b)) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// importRecords reads what seals of 0790001 and 991d55c have in place of a listing: the files that have bytes, as gzipped JSON.
func importRecords(b []byte) (entries []Entry, err error) {
	var records []struct {
		Name, Object, Version string
		Size                  int64
	}
	err = unzip(b, &records)
	for _, r := range records {
		entries = append(entries, Entry{File: dataset.File{Name: r.Name, Size: r.Size, Object: r.Object, Version: r.Version}})
	}
	return entries, err
}

// PieceChunks returns the last seal's piece size, while that is between a quarter of the one
// wanted and twice it. Another size would have the publisher read, and every peer hash, all the data.
func (l *Last) PieceChunks(wanted, chunkSize int) int {
	if had := l.pieceSize / chunkSize; l.pieceSize%chunkSize == 0 && had <= 2*wanted && wanted <= 4*had {
		return had
	}
	return wanted
}

// hashesOf returns nil unless the last seal has this version of a file, cut alike.
func (l *Last) hashesOf(e Entry, pieceSize int) []byte {
	if l == nil || l.pieceSize != pieceSize {
		return nil
	}
	if was, ok := l.files[e.Name]; ok && was.Size == e.Size && l.Unchanged(was.Entry, e) {
		return was.hashes
	}
	return nil
}
