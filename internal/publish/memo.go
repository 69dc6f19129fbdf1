package publish

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/seal"
	"mete/internal/tripwire"
)

// A memo has the hashes of the files of the last publish from this machine, so that the next need not read those that nobody has written to.
// It holds a file only if the kernel is sure to move its change time at any later write, which no program can set back.
// It is a cache: one that is absent, damaged or of another version only costs reads.
//
// The file has memoMagic, the piece size in 8 bytes, a record for each file, and the XXH3 of all that. A record has:
//
//	16  the XXH3 of the file's name, inode, size, mtime and change time
//	32  its digest
//	 4  the length of what follows
//	    its entries of the seal's table, unless it is a single piece
type memo struct {
	path string
	tree *tree
	// proven says of each of the tree's entries whether it may go in the next memo.
	proven []bool

	records   []byte
	offsets   map[xxh3.Uint128]int // of each record's digest
	pieceSize int
}

const (
	memoMagic           = "mete memo 1\n"
	memoKey, memoLength = 16, 4
	memoSum             = len(digest.Sum{})
	// tick is more than the step of any clock from which a kernel takes a change time.
	tick = 100 * time.Millisecond
)

// readMemo leaves tree and proven to its caller.
func readMemo(path string, ignore bool) *memo {
	m := &memo{path: path}
	if m.path == "" || ignore {
		return m
	}
	b, _ := os.ReadFile(m.path)
	head, end := len(memoMagic)+8, len(b)-8
	if end < head || string(b[:len(memoMagic)]) != memoMagic || xxh3.Hash(b[:end]) != binary.BigEndian.Uint64(b[end:]) {
		return m
	}
	m.records, m.pieceSize = b[head:end], int(binary.BigEndian.Uint64(b[len(memoMagic):]))
	m.offsets = make(map[xxh3.Uint128]int, min(len(m.records)/(memoKey+memoSum+memoLength), 1<<20))
	for at := 0; at < len(m.records); at += memoSum + memoLength + len(m.piecesAt(at)) {
		key := xxh3.Uint128{Hi: binary.BigEndian.Uint64(m.records[at:]), Lo: binary.BigEndian.Uint64(m.records[at+8:])}
		at += memoKey
		m.offsets[key] = at
	}
	return m
}

func (m *memo) piecesAt(at int) []byte {
	return m.records[at+memoSum+memoLength:][:binary.BigEndian.Uint32(m.records[at+memoSum:])]
}

func (m *memo) key(file int) xxh3.Uint128 {
	var room [256]byte
	s, b := m.tree.statuses[file], room[:0]
	for _, n := range []uint64{s.Inode, uint64(s.Size), uint64(s.Modified), uint64(s.Changed)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return xxh3.Hash128(append(b, m.tree.subject.Listed[file].Name...))
}

// recall is a seal.Subject's Recall.
func (m *memo) recall(file int, pieces []byte, sum *digest.Sum) bool {
	at, known := m.offsets[m.key(file)]
	switch {
	case !known:
		return false
	case len(pieces) == memoSum: // the entry of a whole file is its digest
		copy(pieces, m.records[at:])
	case m.pieceSize == m.tree.cut.PieceSize:
		copy(pieces, m.piecesAt(at))
	default:
		return false
	}
	*sum, m.proven[file] = digest.Sum(m.records[at:]), true
	return true
}

// opened is told of each file before it is read. A time of whole seconds is from a coarse clock, or was made up for an image.
func (m *memo) opened(name string, open *seal.OpenFile) {
	if m.path == "" {
		return
	}
	file, _ := dataset.Search(m.tree.subject.Listed, name)
	changed := time.Unix(0, m.tree.statuses[file].Changed)
	m.proven[file] = changed.Nanosecond() != 0 && changed.Add(tick).Before(m.tree.scanned) && tripwire.TimesWillShow(open.Fd())
}

// save replaces the memo, if it can, and if the tree stood still while it was read.
func (m *memo) save() {
	t := m.tree
	if t.stoodStill() != nil {
		return
	}
	b := append(make([]byte, 0, (len(m.proven)+1)*(memoKey+memoSum+memoLength)), memoMagic...)
	b = binary.BigEndian.AppendUint64(b, uint64(t.cut.PieceSize))
	head := len(b)
	for file, proven := range m.proven {
		if !proven {
			continue
		}
		key, pieces := m.key(file).Bytes(), t.Pieces(file)
		if len(pieces) == memoSum {
			pieces = nil
		}
		b = append(binary.BigEndian.AppendUint32(append(append(b, key[:]...), t.Sums[file][:]...), uint32(len(pieces))), pieces...)
	}
	if len(b) == head {
		m.discard()
	} else if os.MkdirAll(filepath.Dir(m.path), 0o700) == nil {
		_ = renameio.WriteFile(m.path, binary.BigEndian.AppendUint64(b, xxh3.Hash(b)), 0o600, renameio.WithTempDir(filepath.Dir(m.path)))
	}
}

// discard follows a file that did not have the bytes that were expected, in case it was the memo that was wrong.
func (m *memo) discard() {
	if m.path != "" {
		_ = os.Remove(m.path)
	}
}
