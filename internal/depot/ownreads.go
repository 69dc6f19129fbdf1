package depot

import (
	"bytes"
	"encoding/binary"

	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/spool"
	"mete/internal/store"
)

// What a peer has itself read from the vault rests on no other peer's word, so a job with a stricter declaration may keep it.
// Under most rules the core records such a read by its root. But a liar can forge bytes that have one of the crash rule's
// roots, and those may come to lie in the read's place. So under that rule the depot records a cryptographic hash of each read.

// readHashSize is the length of the hash of one extent.
const readHashSize = 16

// A ReadHash names the bytes that the vault gave this peer for one extent. The zero value names none.
type ReadHash [readHashSize]byte

// HashRead returns the ReadHash of an extent's bytes.
func HashRead(data []byte) ReadHash {
	h := digest.NewHash()
	h.Write(data)
	return ReadHash(h.Sum(nil))
}

// ReadHashes has, by piece, the ReadHash of each of its extents, end to end.
type ReadHashes map[int][]byte

// Of returns that of a piece's nth extent.
func (hs ReadHashes) Of(piece, nth int) (h ReadHash) {
	if all := hs[piece]; len(all) >= (nth+1)*readHashSize {
		h = ReadHash(all[nth*readHashSize:])
	}
	return h
}

// Put sets that of a piece's nth extent, unless h is zero.
func (hs ReadHashes) Put(piece, nth int, h ReadHash) {
	if h == (ReadHash{}) {
		return
	}
	if short := (nth+1)*readHashSize - len(hs[piece]); short > 0 {
		hs[piece] = append(hs[piece], make([]byte, short)...)
	}
	copy(hs[piece][nth*readHashSize:], h[:])
}

// Keep records the hashes in a store, durably as of its next Sync.
func (hs ReadHashes) Keep(s *store.Store) {
	for piece, hashes := range hs {
		s.Append(append(numbered(readHashRecord, piece), hashes...))
	}
}

// A ReadHashList gathers ReadHashes without keeping them in memory. Calls must not overlap.
type ReadHashList struct{ *spool.List[placedHash] }

type placedHash struct {
	piece, nth int64
	hash       string
}

// NewReadHashList returns an empty one.
func NewReadHashList() ReadHashList {
	return ReadHashList{spool.New(func(p *placedHash, c *spool.Coder) {
		c.Int(&p.piece)
		c.Int(&p.nth)
		c.Text(&p.hash)
	})}
}

// Put is as for ReadHashes.
func (l ReadHashList) Put(piece, nth int, h ReadHash) {
	l.Add(placedHash{int64(piece), int64(nth), string(h[:])})
}

// Keep is as for ReadHashes. A piece may get several records.
func (l ReadHashList) Keep(s *store.Store) error {
	const mostPieces = 1024
	s.ExpectRecords(0, l.Len()*readHashSize*3/2)
	some := ReadHashes{}
	defer some.Keep(s)
	return l.Each(func(p placedHash) error {
		if some.Put(int(p.piece), int(p.nth), ReadHash([]byte(p.hash))); len(some) == mostPieces {
			some.Keep(s)
			clear(some)
		}
		return nil
	})
}

// HashedReads returns what Keep has recorded. It shares the records' memory, and so must not be changed.
func HashedReads(records [][]byte) ReadHashes {
	const head = 1 + 4
	hs := ReadHashes{}
	for _, record := range records {
		if len(record) <= head || record[0] != readHashRecord {
			continue
		}
		piece := int(binary.BigEndian.Uint32(record[1:]))
		if hs[piece] == nil {
			hs[piece] = record[head:]
			continue
		}
		hs[piece] = bytes.Clone(hs[piece])
		for nth := range (len(record) - head) / readHashSize {
			hs.Put(piece, nth, ReadHash(record[head+nth*readHashSize:]))
		}
	}
	return hs
}

// NoteOwnRead follows a Reading that has given these bytes. Under the crash rule it records the hashes of
// the extents that have no other peer's chunk in them.
func (d *Depot) NoteOwnRead(r *Reading, data []byte) {
	if d.job.Rule != job.Crash {
		d.noteServed(r, data)
		return
	}
	if r.borrows {
		d.KeepServed(r, data)
	}
	hs := ReadHashes{}
	for nth := range r.extents {
		if e := &r.extents[nth]; !r.borrows || !e.resumed {
			hs.Put(r.Piece, nth, HashRead(e.Of(data)))
		}
	}
	if hs.Keep(d.Store); len(hs) > 0 {
		d.Jot(r.Piece, bytes.Join([][]byte{{readHashEntry}, hs[r.Piece]}, nil))
	}
}
