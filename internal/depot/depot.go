// Package depot stands between the protocol's core and the store. It reads
// pieces back, says which may be called saved, and keeps whatever the vault has
// served until the piece around it is saved, so that no chunk is paid for twice.
//
// It has no clocks or goroutines, so the node and the simulator share it.
// Its methods may be called concurrently.
package depot

import (
	"encoding/binary"
	"slices"
	"sync"

	"mete/internal/checksum"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

// The first byte of a record in the store says whose it is.
const (
	protocolRecord = 'p'
	chunkRecord    = 'c' // the chunk's number in 8 bytes, then its data
	remnantRecord  = 'r'
)

// A Depot is what one peer keeps of one job.
type Depot struct {
	*store.Store
	job  *job.Job
	sums *checksum.Files

	remnants map[int][]remnant // by piece; fixed once New returns

	mu sync.Mutex
	// unchecked pieces were recovered, and are not called saved until they are hashed.
	unchecked map[int]store.Piece
	checked   []int // and now may be

	reads  int64 // chunks; never below the bill
	active map[int]*Reading
	parts  map[int][]byte   // beginnings of pieces, from earlier runs
	chunks map[int64][]byte // spot checks
}

// New takes over a store that was just opened, and tells cfg what earlier runs left in it.
func New(s *store.Store, r *store.Recovered, cfg *protocol.Config) *Depot {
	d := &Depot{Store: s, job: cfg.Job, sums: checksum.New(cfg.Job.Layout), unchecked: map[int]store.Piece{},
		reads: r.Reads, active: map[int]*Reading{}, parts: r.Parts, chunks: map[int64][]byte{}, remnants: map[int][]remnant{}}
	s.SetReads(d.reads)
	cfg.Reads = d.reads
	for _, p := range r.Pieces {
		d.unchecked[p.Index] = p
		cfg.Pieces = append(cfg.Pieces, protocol.Held(p))
	}
	for _, record := range r.Records {
		switch {
		case len(record) > 0 && record[0] == protocolRecord:
			cfg.Records = append(cfg.Records, record[1:])
		case len(record) > 9 && record[0] == chunkRecord:
			d.chunks[int64(binary.BigEndian.Uint64(record[1:]))] = record[9:]
		case len(record) > 0 && record[0] == remnantRecord:
			d.recoverRemnant(record[1:])
		}
	}
	return d
}

// Remember carries out a protocol.Record.
func (d *Depot) Remember(r protocol.Record) { d.Append(slices.Concat([]byte{protocolRecord}, r.Data)) }

// Load answers a protocol.Load, with data in buf, which can hold any piece.
func (d *Depot) Load(piece int, buf []byte) protocol.Loaded {
	e := protocol.Loaded{Piece: piece}
	if data := buf[:d.job.Layout.Piece(piece).Size]; d.ReadPiece(piece, data) == nil {
		e.Root, e.Data = d.job.Root(piece, data), data
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if p, ok := d.unchecked[piece]; ok && e.Data != nil && p.Root == e.Root {
		if p.Settled {
			d.checked = append(d.checked, piece)
		}
		delete(d.unchecked, piece)
	}
	return e
}

// Drop forgets a piece. One that failed its check stays unchecked until now, so
// that a sync in between does not call it saved.
func (d *Depot) Drop(piece int) {
	d.Store.Drop(piece)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.unchecked, piece)
}

// Hash answers a protocol.Hash, using buf, which can hold any piece.
func (d *Depot) Hash(h protocol.Hash, buf []byte) protocol.Hashed {
	sum, err := d.sums.Feed(h.File, h.From, h.To, buf, d.ReadPiece)
	return protocol.Hashed{File: h.File, Sum: sum, Failed: err != nil}
}

// Sync makes everything durable, and returns the pieces that may newly be
// called saved, in order. Calls must not overlap.
func (d *Depot) Sync() ([]int, error) {
	d.saveParts()
	saved, err := d.Store.Sync()
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	saved = slices.DeleteFunc(saved, func(piece int) bool {
		p, waiting := d.unchecked[piece]
		if waiting {
			p.Settled = true
			d.unchecked[piece] = p
		}
		return waiting
	})
	saved, d.checked = append(saved, d.checked...), nil
	for _, piece := range saved {
		delete(d.parts, piece)
	}
	slices.Sort(saved)
	return slices.Compact(saved), nil
}
