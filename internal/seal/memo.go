package seal

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"mete/internal/background"
	"mete/internal/digest"
	"mete/internal/tripwire"
)

// A Memo has the hashes of the files of the last seal of a folder on this machine, so that the next need not read those that nobody has written to.
// It holds a file only if the kernel is sure to move its change time at any later write, which no program can set back.
// It holds the file only while its disk stays mounted, since a power cut can undo that move and keep the write.
// It is a cache: one that is absent, damaged or of another version only costs reads.
//
// The file has memoMagic, the piece size in 8 bytes, a record for each file, and the XXH3 of all that. A record has:
//
//	16  the XXH3 of the file's name, mount, inode, size, mtime and change time
//	32  its digest
//	 4  the length of what follows
//	    its entries of the seal's table, unless it is a single piece
type Memo struct {
	path      string
	records   []byte
	offsets   map[xxh3.Uint128]int // of each record's digest
	pieceSize int
	mounts    sync.Map // tripwire.MountOf, by device
}

const (
	memoMagic           = "mete memo 1\n"
	memoKey, memoLength = 16, 4
	memoSum             = len(digest.Sum{})
	// tick is more than the step of any clock from which a kernel takes a change time.
	tick = 100 * time.Millisecond
)

// ReadMemo returns nil if there is no path. With ignore, the memo is empty, and will replace the one at that path.
func ReadMemo(path string, ignore bool) *Memo {
	m := &Memo{path: path}
	if path == "" {
		return nil
	} else if ignore {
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

func (m *Memo) piecesAt(at int) []byte {
	return m.records[at+memoSum+memoLength:][:binary.BigEndian.Uint32(m.records[at+memoSum:])]
}

func (m *Memo) mountOf(device uint64) uint64 {
	mount, known := m.mounts.Load(device)
	if !known {
		mount, _ = m.mounts.LoadOrStore(device, tripwire.MountOf(device))
	}
	return mount.(uint64)
}

// status returns how one of Files stood when it was scanned, and the memo's key for that. The key is zero if the mount is unknown.
func (h *Hashed) status(file int) (observation, xxh3.Uint128) {
	var room [256]byte
	name, b := h.Files[file].Name, room[:0]
	seen, _ := h.subject.Folder.follow(name) // which has been done before
	mount := h.subject.Memo.mountOf(seen.Device)
	if mount == 0 {
		return seen, xxh3.Uint128{}
	}
	for _, n := range []uint64{mount, seen.Inode, uint64(seen.Size), uint64(seen.Modified), uint64(seen.Changed)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return seen, xxh3.Hash128(append(b, name...))
}

// recallAll fills in what the memo has of each file, on several cores, and reports which files it had.
func (h *Hashed) recallAll() []bool {
	had := make([]bool, len(h.Files))
	if m := h.subject.Memo; m == nil || len(m.offsets) == 0 {
		return had
	}
	for range background.Ahead(len(had)/batchFiles+1, func(n int, none struct{}) struct{} {
		for i := n * batchFiles; i < min((n+1)*batchFiles, len(had)); i++ {
			had[i] = h.Files[i].Size > 0 && h.recall(i)
		}
		return none
	}) {
	}
	return had
}

// recall fills in a file's hashes for the table and its digest, and reports whether the memo had them.
func (h *Hashed) recall(file int) bool {
	m, pieces := h.subject.Memo, h.Pieces(file)
	_, key := h.status(file)
	at, known := m.offsets[key]
	switch {
	case !known:
		return false
	case len(pieces) == memoSum: // the entry of a whole file is its digest
		copy(pieces, m.records[at:])
	case m.pieceSize == h.layout.PieceSize():
		copy(pieces, m.piecesAt(at))
	default:
		return false
	}
	h.Sums[file], h.proven[file] = digest.Sum(m.records[at:]), key
	return true
}

// opened is told of each file before it is read. A time of whole seconds is from a coarse clock, or was made up for an image.
func (h *Hashed) opened(file int, open io.Reader) {
	own, ok := open.(interface{ Fd() int })
	if !ok || h.subject.Memo == nil {
		return
	}
	seen, key := h.status(file)
	if changed := time.Unix(0, seen.Changed); changed.Nanosecond() == 0 || !changed.Add(tick).Before(h.subject.Folder.scanned) || !tripwire.TimesWillShow(own.Fd()) {
		key = xxh3.Uint128{}
	}
	h.proven[file] = key
}

// SaveMemo replaces the subject's memo, if it has one and can. Call it only if the folder stood still while it was read.
func (h *Hashed) SaveMemo() {
	m := h.subject.Memo
	if m == nil {
		return
	}
	b := append(make([]byte, 0, (len(h.proven)+1)*(memoKey+memoSum+memoLength)), memoMagic...)
	b = binary.BigEndian.AppendUint64(b, uint64(h.layout.PieceSize()))
	head := len(b)
	for file, proven := range h.proven {
		if proven == (xxh3.Uint128{}) {
			continue
		}
		key, pieces := proven.Bytes(), h.Pieces(file)
		if len(pieces) == memoSum {
			pieces = nil
		}
		b = append(binary.BigEndian.AppendUint32(append(append(b, key[:]...), h.Sums[file][:]...), uint32(len(pieces))), pieces...)
	}
	if len(b) == head {
		m.Discard()
	} else if os.MkdirAll(filepath.Dir(m.path), 0o700) == nil {
		_ = renameio.WriteFile(m.path, binary.BigEndian.AppendUint64(b, xxh3.Hash(b)), 0o600, renameio.WithTempDir(filepath.Dir(m.path)))
	}
}

// Discard follows a file that did not have the bytes that were expected, in case it was the memo that was wrong. m may be nil.
func (m *Memo) Discard() {
	if m != nil {
		_ = os.Remove(m.path)
	}
}
