package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"mete/internal/digest"
	"mete/internal/protocol"
	"mete/internal/store"
)

// syncEvery leaves room for a slow fsync within the promised two seconds.
const syncEvery = 500 * time.Millisecond

// The first byte of a record in the store says whose it is.
const (
	protocolRecord = 'p'
	chunkRecord    = 'c'
)

func records(r *store.Recovered, kind byte) (list [][]byte) {
	for _, record := range r.Records {
		if len(record) > 0 && record[0] == kind {
			list = append(list, record[1:])
		}
	}
	return list
}

// disk does the core's reading back and hashing, and says what is saved.
type disk struct {
	node    *Node
	store   *store.Store
	buffers sync.Pool
	sums    *digest.Files
	hashers chan struct{} // bounds how many files are hashed at once

	syncing    sync.Mutex
	publishing sync.Mutex

	mu sync.Mutex
	// unchecked pieces were recovered, and are not called saved until they are hashed.
	unchecked map[int]store.Piece
	checked   []int // and now may be
}

func newDisk(n *Node, s *store.Store, r *store.Recovered) *disk {
	d := &disk{node: n, store: s, sums: digest.New(n.job.Layout), hashers: make(chan struct{}, 4), unchecked: map[int]store.Piece{}}
	d.buffers.New = func() any { return new(make([]byte, n.job.Layout.PieceSize())) }
	for _, p := range r.Pieces {
		d.unchecked[p.Index] = p
	}
	return d
}

func (d *disk) record(kind byte, data []byte) { d.store.Append(slices.Concat([]byte{kind}, data)) }

func (d *disk) load(piece int) {
	buf := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buf)
	j := d.node.job
	e := protocol.Loaded{Piece: piece}
	if data := (*buf)[:j.Layout.Piece(piece).Size]; d.store.ReadPiece(piece, data) == nil {
		e.Root, e.Data = j.Root(piece, data), data
	}
	d.mu.Lock()
	if p, ok := d.unchecked[piece]; ok && p.Settled && e.Data != nil && p.Root == e.Root {
		d.checked = append(d.checked, piece)
	}
	delete(d.unchecked, piece)
	d.mu.Unlock()
	d.node.step(e)
}

func (d *disk) hash(h protocol.Hash) {
	d.hashers <- struct{}{}
	buf := d.buffers.Get().(*[]byte)
	sum, err := d.sums.Feed(h.File, h.From, h.To, *buf, d.store.ReadPiece)
	d.buffers.Put(buf)
	<-d.hashers
	d.node.step(protocol.Hashed{File: h.File, Sum: sum, Failed: err != nil})
}

func (d *disk) syncOften() {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for {
		select {
		case <-d.node.ctx.Done():
			return
		case <-ticker.C:
			if err := d.sync(); err != nil {
				d.node.stop(err)
			}
		}
	}
}

// sync makes everything durable, and then reports it.
func (d *disk) sync() error {
	d.syncing.Lock()
	defer d.syncing.Unlock()
	d.node.vault.saveParts()
	saved, err := d.store.Sync()
	if err != nil {
		return err
	}
	d.mu.Lock()
	saved = slices.DeleteFunc(saved, func(piece int) bool {
		p, waiting := d.unchecked[piece]
		if waiting {
			p.Settled = true
			d.unchecked[piece] = p
		}
		return waiting
	})
	saved, d.checked = append(saved, d.checked...), nil
	d.mu.Unlock()

	d.node.vault.forgetParts(saved)
	if ranges := d.chunkRanges(saved); len(ranges) > 0 {
		d.node.report(Event{Event: "saved", Ranges: ranges})
	}
	return nil
}

func (d *disk) chunkRanges(pieces []int) (ranges [][2]int64) {
	slices.Sort(pieces)
	firstPage, _ := d.node.job.Pages()
	for _, piece := range slices.Compact(pieces) {
		if piece >= firstPage {
			break // the seal is no part of the dataset
		}
		at := d.node.job.Layout.Piece(piece)
		end := at.FirstChunk + int64(at.Chunks)
		if last := len(ranges) - 1; last >= 0 && ranges[last][1] == at.FirstChunk {
			ranges[last][1] = end
		} else {
			ranges = append(ranges, [2]int64{at.FirstChunk, end})
		}
	}
	return ranges
}

// publish reports whether the output is now in place. If pieces have gone
// missing the core is told, and asks again once it has them back.
func (d *disk) publish() bool {
	err := d.sync()
	if err == nil {
		err = d.store.Publish()
	}
	if lost, ok := errors.AsType[*store.LostError](err); ok {
		for _, piece := range lost.Pieces {
			d.node.step(protocol.Unreadable{Piece: piece})
		}
	} else if err != nil {
		d.node.stop(err)
	}
	return err == nil
}

func (d *disk) close() error { return errors.Join(d.sync(), d.store.Close()) }
