package depot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// A partial is a run of chunks that an earlier job saved, in a piece of this job that they do not fill.
// The chunks lie in their place on disk, and only their hash is on record. Chunks that two reads
// agreed on before a stop are recorded in the same way, but lie in the piece's saved beginning.
type partial struct {
	run
	kind    byte   // of its record, which says where the chunks came from
	members string // or else it is whole files of a pack, with these MemberRoots; see KeepMembers
}

// A run is the record of a partial.
type run struct {
	Piece, From, To uint32 // bytes of the piece
	Sum             dataset.Hash
}

// Remnants are the partial pieces of one job, by piece.
type Remnants map[int][]partial

// Left returns what a job's records hold for a later job: its partials, and the core's records.
func Left(j *job.Job, records [][]byte) (Remnants, [][]byte) {
	d := forReplay(j)
	core := d.replay(records)
	return d.partials, core
}

// Intact yields the ranges of a piece's bytes that are partials, and still as they were.
func (rs Remnants) Intact(j *job.Job, piece int, data []byte) iter.Seq2[int, int] {
	return rs.IntactIn(j, piece, dataset.Extent{Size: len(data)}, data)
}

// IntactIn is Intact for the partials that lie within one extent, given its bytes. The ranges are of those.
func (rs Remnants) IntactIn(j *job.Job, piece int, e dataset.Extent, data []byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for _, r := range rs[piece] {
			for kept, sum := range r.ranges(j) {
				from, to := kept.At-e.At, kept.At+kept.Size-e.At
				if from >= 0 && to <= e.Size && r.hash(j, kept, data[from:to]) == sum && !yield(from, to) {
					return
				}
			}
		}
	}
}

// ranges yields where a partial lies in its piece, with the hash of each range.
func (r partial) ranges(j *job.Job) iter.Seq2[dataset.Extent, dataset.Hash] {
	return func(yield func(dataset.Extent, dataset.Hash) bool) {
		if r.members == "" {
			yield(dataset.Extent{At: int(r.From), Size: int(r.To - r.From)}, r.Sum)
			return
		}
		rest := r.members
		for e := range j.Layout.Extents(int(r.Piece)) {
			var root dataset.Hash
			if rest = rest[copy(root[:j.RootSize()], rest):]; root != (dataset.Hash{}) && !yield(e, root) {
				return
			}
		}
	}
}

func (r partial) hash(j *job.Job, e dataset.Extent, data []byte) dataset.Hash {
	if r.members == "" {
		return sha256.Sum256(data)
	}
	return j.ExtentRoot(e, data)
}

// Touch reports whether any partial of a piece has bytes in one of its extents.
func (rs Remnants) Touch(j *job.Job, piece int, e dataset.Extent) bool {
	for _, r := range rs[piece] {
		for kept := range r.ranges(j) {
			if kept.At < e.At+e.Size && kept.At+kept.Size > e.At {
				return true
			}
		}
	}
	return false
}

// HasChunksIn is Touch for the partials that KeepRemnant has recorded.
func (rs Remnants) HasChunksIn(piece int, e dataset.Extent) bool {
	return slices.ContainsFunc(rs[piece], func(r partial) bool { return r.members == "" && int(r.From) < e.At+e.Size && int(r.To) > e.At })
}

// HasMembers reports whether KeepMembers has recorded just these for a pack.
func (rs Remnants) HasMembers(piece int, kept MemberRoots) bool {
	return slices.ContainsFunc(rs[piece], func(r partial) bool { return r.members == string(kept) })
}

func (rs Remnants) add(r partial) {
	if piece := int(r.Piece); !slices.Contains(rs[piece], r) {
		rs[piece] = append(rs[piece], r)
	}
}

// KeepRemnant records that data, which is whole chunks, lies at this offset of a piece, so that reading
// the piece will not pay for it. It must be known to be true, unless a seal will judge the piece.
func KeepRemnant(s *store.Store, piece, offset int, data []byte) {
	keepRun(s, partialRecord, piece, offset, data)
}

// KeepOwnRemnant is KeepRemnant for chunks that this peer has itself read from the vault.
func KeepOwnRemnant(s *store.Store, piece, offset int, data []byte) {
	keepRun(s, ownRunRecord, piece, offset, data)
}

// KeepUnproved is KeepRemnant for chunks that may be forged, in a file whose hash will judge them; see Reading.Unproved.
func KeepUnproved(s *store.Store, piece, offset int, data []byte) {
	keepRun(s, unprovedRecord, piece, offset, data)
}

// Own reports whether KeepOwnRemnant has recorded every partial of a piece.
func (rs Remnants) Own(piece int) bool {
	return !slices.ContainsFunc(rs[piece], func(r partial) bool { return r.kind != ownRunRecord })
}

// OnlyOwn returns the partials that KeepOwnRemnant has recorded.
func (rs Remnants) OnlyOwn() Remnants {
	own := Remnants{}
	for _, partials := range rs {
		for _, r := range partials {
			if r.kind == ownRunRecord {
				own.add(r)
			}
		}
	}
	return own
}

// CopyOwn records those of one piece again, for a piece of another job that has the same bytes.
func (rs Remnants) CopyOwn(from int, s *store.Store, to int) {
	for _, r := range rs[from] {
		if r.Piece = uint32(to); r.kind == ownRunRecord {
			r.keep(s, r.kind)
		}
	}
}

// Unproved reports whether KeepUnproved has recorded any.
func (rs Remnants) Unproved(piece int) bool {
	return slices.ContainsFunc(rs[piece], func(r partial) bool { return r.kind == unprovedRecord })
}

// onlyOwn reports whether KeepOwnRemnant has recorded every partial that has the byte at this offset of a piece.
func (rs Remnants) onlyOwn(piece, offset int) bool {
	return !slices.ContainsFunc(rs[piece], func(r partial) bool { return r.kind != ownRunRecord && int(r.From) <= offset && offset < int(r.To) })
}

func keepRun(s *store.Store, kind byte, piece, offset int, data []byte) {
	run{uint32(piece), uint32(offset), uint32(offset + len(data)), sha256.Sum256(data)}.keep(s, kind)
}

func (r run) keep(s *store.Store, kind byte) {
	record, _ := binary.Append([]byte{kind}, binary.BigEndian, r)
	s.Append(record)
}

func (d *Depot) recoverPartial(kind byte, record []byte) {
	var r run
	_, err := binary.Decode(record, binary.BigEndian, &r)
	piece := int(r.Piece)
	if err == nil && piece < d.job.Layout.Pieces() && r.From < r.To && int(r.To) <= d.job.Layout.Piece(piece).Size {
		d.partials.add(partial{run: r, kind: kind})
	}
}

// Salvaged returns the chunks of a piece's partials that are still intact, by their offset in it.
func (d *Depot) Salvaged(piece int) map[int][]byte {
	chunks, _ := d.salvage(piece)
	return chunks
}

// salvage is Salvaged, with any error that says nothing of the partials.
func (d *Depot) salvage(piece int) (map[int][]byte, error) {
	if err := d.retryLogged(piece); err != nil {
		return nil, err
	}
	d.mu.Lock()
	partials, part := Remnants{piece: d.partials[piece]}, d.parts[piece]
	d.mu.Unlock()
	found, earlier, failure := d.findEarlier(piece)
	if failure != nil || len(partials[piece])+len(found) == 0 {
		return nil, failure
	}
	chunks := map[int][]byte{}
	takeExtent := func(e dataset.Extent, data []byte) {
		for chunk := range slices.Chunk(e.Of(data), d.job.ChunkSize) {
			chunks[e.At] = chunk
			e.At += len(chunk)
		}
	}
	for _, e := range found {
		takeExtent(e, earlier)
	}
	if len(partials[piece]) == 0 {
		return chunks, nil
	}
	take := func(data []byte) {
		for from, to := range partials.Intact(d.job, piece, data) {
			for e := range d.job.Layout.ExtentsIn(piece, from, to) {
				takeExtent(e, data)
			}
		}
	}
	size := d.job.Layout.Piece(piece).Size
	inPlace := make([]byte, size)
	if err := d.readWhatIsLeft(piece, inPlace); err != nil {
		return nil, err
	}
	take(inPlace) // or as much as the file has of it
	if len(part) > 0 {
		take(unfoldPart(d.job.Layout.Piece(piece), part))
	}
	if some, err := d.ReadDisplaced(piece, nil); !some {
		return chunks, err
	}
	displaced := make([]byte, size)
	ok, err := d.ReadDisplaced(piece, displaced)
	if ok {
		take(displaced)
	}
	return chunks, err
}

// readWhatIsLeft is ReadPiece, but does without bytes that are gone, or that stay unreadable on a disk that answers.
func (d *Depot) readWhatIsLeft(piece int, buf []byte) error {
	const tries = 3
	for range tries {
		err := d.ReadPiece(piece, buf)
		if errors.Is(err, store.ErrLost) {
			break
		} else if !errors.Is(err, store.ErrUnreadable) || !d.Answers(piece) {
			return err
		}
	}
	return nil
}

// shield comes before bytes that may be forged are written in a piece's place. If they
// differ from its partials, it has the store keep those elsewhere, on the disk.
func (d *Depot) shield(piece int, data []byte) error {
	chunks, err := d.salvage(piece)
	if len(chunks) == 0 || err != nil {
		return err
	}
	saved := slices.Clone(data)
	for offset, chunk := range chunks {
		copy(saved[offset:], chunk)
	}
	if bytes.Equal(saved, data) {
		return nil
	}
	return d.Displace(piece, saved)
}
