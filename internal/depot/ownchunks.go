package depot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// A piece may have both this peer's own reads and other peers' chunks, as when files are cut or packed anew. The journal
// then says which are which, by the piece's root. The crash rule's roots prove nothing, and the direct rule has no others' chunks.

// OwnChunks has a bit for each chunk of a piece, which is set if this peer has itself read those bytes from the vault.
type OwnChunks []byte

// Has reports whether it has read the nth.
func (o OwnChunks) Has(nth int) bool { return nth/8 < len(o) && o[nth/8]&(1<<(nth%8)) != 0 }

// Add notes that it has read the nth.
func (o *OwnChunks) Add(nth int) {
	*o = append(*o, make([]byte, max(nth/8+1-len(*o), 0))...)
	(*o)[nth/8] |= 1 << (nth % 8)
}

// A Cut is a piece with certain bytes.
type Cut struct {
	Piece int
	Root  dataset.Hash
}

// KeepsOwnChunks reports whether a job's records can say so.
func KeepsOwnChunks(j *job.Job) bool { return j.Rule != job.Crash && j.Rule != job.Direct }

// NoteOwnChunks records them for a piece, if there are any.
func NoteOwnChunks(s *store.Store, c Cut, own OwnChunks) {
	if len(own) > 0 {
		s.Append(slices.Concat(numbered(ownChunksRecord, c.Piece), c.Root[:], own))
	}
}

// NoteOwnMembers is NoteOwnChunks for a pack of which KeepMembers has recorded only some files.
func NoteOwnMembers(s *store.Store, piece int, kept MemberRoots, own OwnChunks) {
	NoteOwnChunks(s, Cut{piece, sha256.Sum256(kept)}, own)
}

// NotedOwnChunks returns what NoteOwnChunks has recorded.
func NotedOwnChunks(records [][]byte) map[Cut]OwnChunks {
	const head = 1 + 4 + len(dataset.Hash{})
	all := map[Cut]OwnChunks{}
	for _, record := range records {
		if len(record) <= head || record[0] != ownChunksRecord {
			continue
		}
		c := Cut{int(binary.BigEndian.Uint32(record[1:])), dataset.Hash(record[5:])}
		own, more := all[c], OwnChunks(record[head:])
		for nth := range 8 * len(more) {
			if more.Has(nth) {
				own.Add(nth)
			}
		}
		all[c] = own
	}
	return all
}

// noteOwnChunks records which chunks of a piece that is being written are the same as this peer's spot checks, own partials,
// or reads of a pack's members in an earlier job. roots are those of the members.
func (d *Depot) noteOwnChunks(p store.Piece, data []byte, roots []dataset.Hash) {
	if !KeepsOwnChunks(d.job) {
		return
	}
	layout := d.job.Layout
	at := layout.Piece(p.Index)
	own := d.ownMembers(p.Index, roots)
	d.mu.Lock()
	partials := d.partials[p.Index]
	for nth := 0; nth < at.Chunks && len(d.chunks) > 0; nth++ {
		if chunk := at.FirstChunk + int64(nth); d.chunks[chunk] != nil && bytes.HasPrefix(data[layout.ChunkOffset(chunk):], d.chunks[chunk]) {
			own.Add(nth)
		}
	}
	d.mu.Unlock()
	for _, r := range partials {
		members := d.mixed[Cut{p.Index, sha256.Sum256([]byte(r.members))}]
		if r.kind != ownRunRecord && members == nil {
			continue
		}
		for from, to := range (Remnants{p.Index: {r}}).Intact(d.job, p.Index, data) {
			for e := range layout.ExtentsIn(p.Index, from, to) {
				for n := range e.Chunks {
					if nth := int(e.FirstChunk-at.FirstChunk) + n; members == nil || members.Has(nth) {
						own.Add(nth)
					}
				}
			}
		}
	}
	NoteOwnChunks(d.Store, Cut{p.Index, p.Root}, own)
}

// ownMembers returns the chunks of those members of a pack that this peer read in an earlier job, given the root of each.
func (d *Depot) ownMembers(piece int, roots []dataset.Hash) (own OwnChunks) {
	if d.earlier == nil || roots == nil {
		return nil
	}
	first := d.job.Layout.Piece(piece).FirstChunk
	for e := range d.job.Layout.Extents(piece) {
		if d.earlier.Own(e.File, roots[0]) {
			for n := range e.Chunks {
				own.Add(int(e.FirstChunk-first) + n)
			}
		}
		roots = roots[1:]
	}
	return own
}

// noteServed records which chunks the vault gave a Reading, if it had others from other peers.
func (d *Depot) noteServed(r *Reading, data []byte) {
	if !KeepsOwnChunks(d.job) || len(r.salvaged) == 0 {
		return
	}
	var own OwnChunks
	first := d.job.Layout.Piece(r.Piece).FirstChunk
	for i := range r.extents {
		e := &r.extents[i]
		for n := range e.Chunks {
			if r.served(e, n*d.job.ChunkSize) {
				own.Add(int(e.FirstChunk-first) + n)
			}
		}
	}
	NoteOwnChunks(d.Store, Cut{r.Piece, d.job.Root(r.Piece, data)}, own)
}
