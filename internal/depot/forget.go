package depot

import (
	"encoding/binary"
	"maps"
	"slices"

	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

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

// Forget lets go, for good, of what earlier reads left of the pieces from from to to-1.
func (d *Depot) Forget(from, to int) {
	d.retractPieces(facts.Forgotten, from, to)
	d.forgetInJob(from, to)
}

// forgetInJob is Forget, but leaves later jobs to judge those bytes by their facts.
func (d *Depot) forgetInJob(from, to int) {
	d.Append(forgetting(from, to))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(from, to)
}

// EndUnproved ends a Reading that is Unproved. The next Reading of its piece asks the vault for all of it.
func (d *Depot) EndUnproved(r *Reading) {
	d.End(r)
	d.forgetInJob(r.Piece, r.Piece+1)
	d.Discard(r)
}

// forget drops what is in memory. When the journal is replayed it also drops parts that were saved after the Forget, since parts are not dated.
func (d *Depot) forget(from, to int) {
	among := func(piece int) bool { return from <= piece && piece < to }
	maps.DeleteFunc(d.parts, func(piece int, _ []byte) bool { return among(piece) })
	maps.DeleteFunc(d.partials, func(piece int, _ []partial) bool { return among(piece) })
	maps.DeleteFunc(d.unread, func(piece int, _ []store.UnsyncedEntry) bool { return among(piece) })
	maps.DeleteFunc(d.chunks, func(chunk int64, _ []byte) bool {
		piece, _ := d.job.Layout.Locate(chunk)
		return among(piece)
	})
}

// forgotten says of each piece whether Forget was ever called for it.
func forgotten(j *job.Job, records [][]byte) []bool {
	gone := make([]bool, j.Layout.Pieces())
	for _, record := range records {
		if len(record) == 9 && record[0] == forgetRecord {
			for piece := int(binary.BigEndian.Uint32(record[1:])); piece < min(int(binary.BigEndian.Uint32(record[5:])), len(gone)); piece++ {
				gone[piece] = true
			}
		}
	}
	return gone
}
