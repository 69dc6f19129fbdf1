package depot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"mete/internal/bitset"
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
	rank    uint32 // of a guess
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
	return func(yield func(from, to int) bool) {
		for _, r := range rs[piece] {
			for kept, sum := range r.ranges(j) {
				if r.hash(j, kept, kept.Of(data)) == sum && !yield(kept.At, kept.At+kept.Size) {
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

// Begun returns the files that have any bytes in a partial, or in one of the recovered pieces.
func (d *Depot) Begun(recovered []store.Piece) bitset.Set {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := bitset.New(d.job.Files.Len())
	for _, p := range recovered {
		for e := range d.job.Layout.Extents(p.Index) {
			files.Add(e.File)
		}
	}
	for piece, partials := range d.partials {
		for _, r := range partials {
			if r.members == "" {
				for e := range d.job.Layout.ExtentsIn(piece, int(r.From), int(r.To)) {
					files.Add(e.File)
				}
				continue
			}
			for e := range r.ranges(d.job) {
				files.Add(e.File)
			}
		}
	}
	return files
}

func (rs Remnants) add(r partial) {
	if piece := int(r.Piece); !slices.Contains(rs[piece], r) {
		rs[piece] = append(rs[piece], r)
	}
}

// KeepRemnant records that whole chunks with this SHA-256 lie from one offset of a piece to another, so
// that reading the piece will not pay for them. They must be known to be true, unless a seal will judge the piece.
func KeepRemnant(s *store.Store, piece, from, to int, sum dataset.Hash) {
	run{uint32(piece), uint32(from), uint32(to), sum}.keep(s, partialRecord)
}

// KeepGuess is KeepRemnant for chunks that may be those of another version. If the seal refuses the piece, the guesses of the lowest rank are read first.
func KeepGuess(s *store.Store, piece, from, to int, sum dataset.Hash, rank int) {
	run{uint32(piece), uint32(from), uint32(to), sum}.keep(s, guessRecord, binary.BigEndian.AppendUint32(nil, uint32(rank))...)
}

// Guesses returns where a piece has those, the least likely first. The ranges of one rank come together.
func (d *Depot) Guesses(piece int) (ranks [][]dataset.Extent) {
	d.mu.Lock()
	guesses := slices.DeleteFunc(slices.Clone(d.partials[piece]), func(r partial) bool { return r.kind != guessRecord })
	d.mu.Unlock()
	ranks = d.drafted(piece)
	slices.SortStableFunc(guesses, func(a, b partial) int { return cmp.Compare(a.rank, b.rank) })
	for n, r := range guesses {
		if n == 0 || r.rank != guesses[n-1].rank {
			ranks = append(ranks, nil)
		}
		ranks[len(ranks)-1] = slices.AppendSeq(ranks[len(ranks)-1], d.job.Layout.ExtentsIn(piece, int(r.From), int(r.To)))
	}
	return ranks
}

// KeepUnproved is KeepRemnant for chunks that may be forged, in a file whose hash will judge them; see Reading.Unproved.
func KeepUnproved(s *store.Store, piece, from, to int, sum dataset.Hash) {
	run{uint32(piece), uint32(from), uint32(to), sum}.keep(s, unprovedRecord)
}

// Unproved reports whether KeepUnproved has recorded any.
func (rs Remnants) Unproved(piece int) bool {
	return slices.ContainsFunc(rs[piece], func(r partial) bool { return r.kind == unprovedRecord })
}

func (r run) keep(s *store.Store, kind byte, more ...byte) {
	record, _ := binary.Append([]byte{kind}, binary.BigEndian, r)
	s.Append(append(record, more...))
}

// unprovedAt reports whether KeepUnproved has recorded a partial that has the byte at this offset of a piece.
func (rs Remnants) unprovedAt(piece, offset int) bool {
	return slices.ContainsFunc(rs[piece], func(r partial) bool { return r.kind == unprovedRecord && int(r.From) <= offset && offset < int(r.To) })
}

func (d *Depot) recoverPartial(kind byte, record []byte) {
	var r run
	var rank uint32
	size, err := binary.Decode(record, binary.BigEndian, &r)
	if err == nil && kind == guessRecord {
		_, err = binary.Decode(record[size:], binary.BigEndian, &rank)
	}
	piece := int(r.Piece)
	if err == nil && piece < d.job.Layout.Pieces() && r.From < r.To && int(r.To) <= d.job.Layout.Piece(piece).Size {
		d.partials.add(partial{run: r, kind: kind, rank: rank})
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
	kept := d.ReadKept(piece)
	found, earlier, failure := d.findEarlier(piece, kept)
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
	inPlace := kept
	if kept == nil {
		inPlace = make([]byte, size)
		if err := d.readWhatIsLeft(piece, inPlace); err != nil {
			return nil, err
		}
	}
	take(inPlace) // or as much as the file has of it
	for _, folder := range d.copies {
		if data := d.membersIn(folder, piece, partials[piece], chunks); data != nil {
			take(data)
		}
	}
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
