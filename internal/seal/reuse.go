package seal

import (
	"crypto/sha256"
	"slices"

	"mete/internal/dataset"
)

// A Last is an earlier seal, from which a new one takes the hashes of unchanged files.
type Last struct {
	pieceSize int
	hashes    map[record][]byte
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
	at, size := t.index.Manifest, int64(len(b))
	if at.Offset < 0 || at.Size < 0 || at.Offset > size || at.Size > size-at.Offset {
		return nil, errDamaged
	}
	l := &Last{pieceSize: int(t.footer.PieceSize), hashes: map[record][]byte{}}
	table, manifest := b[:at.Offset], b[at.Offset:][:at.Size]
	var records []record
	sum := sha256.Sum256(manifest)
	if !slices.Equal(sum[:], at.SHA256) || !slices.Equal(hashPages(table, l.pieceSize), t.index.Pages) || unzip(manifest, &records) != nil {
		return nil, errDamaged
	}
	for _, r := range records {
		pieces := (r.Size-1)/int64(l.pieceSize) + 1
		if r.Size < 1 || pieces > int64(len(table)/hashSize) {
			return nil, errDamaged
		}
		l.hashes[r], table = table[:pieces*hashSize], table[pieces*hashSize:]
	}
	return l, nil
}

// PieceChunks returns the last seal's piece size, while that is within a factor of two of the
// one wanted. Another size would have the publisher read, and every peer hash, all the data.
func (l *Last) PieceChunks(wanted, chunkSize int) int {
	if had := l.pieceSize / chunkSize; l.pieceSize%chunkSize == 0 && had <= 2*wanted && wanted <= 2*had {
		return had
	}
	return wanted
}

// Forget has a file read again, and reports whether it would not have been.
func (l *Last) Forget(f dataset.File) bool {
	_, had := l.hashes[recordOf(f)]
	delete(l.hashes, recordOf(f))
	return had
}

// hashesOf returns nil unless the last seal has this version of a file, cut alike.
func (l *Last) hashesOf(f dataset.File, pieceSize int) []byte {
	if l == nil || l.pieceSize != pieceSize {
		return nil
	}
	return l.hashes[recordOf(f)]
}
