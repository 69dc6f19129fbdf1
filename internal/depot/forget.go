package depot

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

const forgetRecordSize = 1 + 4 + 4

func forgetting(from, to int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{forgetRecord}, uint32(from)), uint32(to))
}

// Disown is Drop and Forget for the pieces from from to to-1, in a store that has no Depot yet. It is durable after the next Sync.
func Disown(s *store.Store, r *store.Recovered, from, to int) {
	r.Pieces = slices.DeleteFunc(r.Pieces, func(p store.Piece) bool {
		if p.Index < from || p.Index >= to {
			return false
		}
		s.Drop(p.Index)
		return true
	})
	r.Records = append(r.Records, forgetting(from, to))
	s.Append(forgetting(from, to))
}

// Forget lets go, for good, of what earlier reads left of the pieces from from to to-1. If from is a pack,
// sealed may have the true root of each of its files. The files that have theirs are then not bought again.
func (d *Depot) Forget(from, to int, sealed ...dataset.Hash) {
	d.retractPieces(facts.Forgotten, from, to)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.forgetInJob(forgetting(from, to)); len(sealed) > 0 {
		members := EncodeMembers(d.job, sealed)
		KeepMembers(d.Store, from, members)
		d.keepMembers(from, members)
	}
}

// forgetInJob records a forgetRecord and carries it out. Later jobs still judge those bytes by their facts. The lock is held.
func (d *Depot) forgetInJob(record []byte) {
	d.Append(record)
	d.forget(record)
}

// EndUnproved ends a Reading that is Unproved, and that has given these bytes. The next Reading of its piece
// asks the vault for the unproved chunks, and for no others.
func (d *Depot) EndUnproved(r *Reading, data []byte) {
	d.Discard(r)
	_ = d.Displace(r.Piece, data) // the core may refuse the piece; if it does not, the chunks are found in their place
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.partials.Unproved(r.Piece) { // a Forget has come meanwhile
		return
	}
	for i := range r.extents {
		for _, kept := range d.keepProved(r, &r.extents[i], 0, r.extents[i].Size, data) {
			d.partials.add(kept)
		}
	}
	d.forgetInJob(append(forgetting(r.Piece, r.Piece+1), unprovedRecord))
}

// keepProved records partials for the chunks from one offset of an extent to another, except those that are unproved, and returns them.
// data is the piece's. The lock is held.
func (d *Depot) keepProved(r *Reading, e *filling, from, to int, data []byte) (kept []partial) {
	proved := func(offset int) bool { return r.served(e, offset) || !d.partials.unprovedAt(r.Piece, e.At+offset) }
	for from, end := range d.runsOf(e, from, to, proved) {
		p := partial{run: run{uint32(r.Piece), uint32(e.At + from), uint32(e.At + end), sha256.Sum256(e.Of(data)[from:end])}, kind: partialRecord}
		p.keep(d.Store, p.kind)
		kept = append(kept, p)
	}
	return kept
}

// forgottenPieces returns the pieces that a forgetRecord names, end exclusive. There are none if the record is of another kind.
func forgottenPieces(record []byte) (from, to int) {
	if len(record) < forgetRecordSize || record[0] != forgetRecord {
		return 0, 0
	}
	return int(binary.BigEndian.Uint32(record[1:])), int(binary.BigEndian.Uint32(record[5:]))
}

// forget drops from memory what a forgetRecord names. When the journal is replayed it also drops parts that were saved after the record, since parts are not dated.
func (d *Depot) forget(record []byte) {
	from, to := forgottenPieces(record)
	among := func(piece int) bool { return from <= piece && piece < to }
	maps.DeleteFunc(d.parts, func(piece int, _ []byte) bool { return among(piece) })
	maps.DeleteFunc(d.unread, func(piece int, _ []store.UnsyncedEntry) bool { return among(piece) })
	if len(record) > forgetRecordSize {
		d.partials[from] = slices.DeleteFunc(slices.Clone(d.partials[from]), func(p partial) bool { return p.kind == unprovedRecord })
		return
	}
	maps.DeleteFunc(d.partials, func(piece int, _ []partial) bool { return among(piece) })
	maps.DeleteFunc(d.chunks, func(chunk int64, _ []byte) bool {
		piece, _ := d.job.Layout.Locate(chunk)
		return among(piece)
	})
}

// forgotten says of each piece whether any of it was ever forgotten.
func forgotten(j *job.Job, records [][]byte) []bool {
	gone := make([]bool, j.Layout.Pieces())
	for _, record := range records {
		for piece, end := forgottenPieces(record); piece < min(end, len(gone)); piece++ {
			gone[piece] = true
		}
	}
	return gone
}
