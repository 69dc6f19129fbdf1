package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/protocol"
	"mete/internal/source"
	"mete/internal/store"
)

const maxParallelReads = 16

// vault does the core's reading, and sees to it that no chunk is paid for twice:
// whatever has been served is kept until the piece around it is saved.
type vault struct {
	node   *Node
	reader source.Reader

	mu     sync.Mutex
	reads  int64 // chunks; never below the bill
	active map[int]*pieceRead
	parts  map[int][]byte   // beginnings of pieces, from earlier runs
	chunks map[int64][]byte // spot checks
	warned time.Time

	wait, transfer float64 // seconds for a read to begin, and per piece once it has
}

type pieceRead struct {
	cancel  context.CancelFunc
	began   time.Time
	data    []byte
	arrived atomic.Int64 // bytes of data
	saved   int64        // of those, as of the last saveParts
}

func newVault(n *Node, r *store.Recovered) *vault {
	v := &vault{node: n, reads: r.Reads, active: map[int]*pieceRead{}, parts: r.Parts, chunks: map[int64][]byte{}}
	v.reader = source.Reader{Source: n.cfg.Source, ChunkSize: n.job.ChunkSize, Charge: v.charge, Refund: v.refund, OnRetry: v.retrying}
	for _, record := range records(r, chunkRecord) {
		if len(record) > 8 {
			v.chunks[int64(binary.BigEndian.Uint64(record))] = record[8:]
		}
	}
	n.disk.store.SetReads(v.reads)
	return v
}

func (v *vault) count() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.reads
}

// charge counts an attempt before it is made. Under a ceiling the count is made
// durable first, so that not even a crash lets the bill pass it.
func (v *vault) charge(ctx context.Context, chunks int) error {
	ceiling := v.node.cfg.MaxReads
	for told := false; !v.add(int64(chunks), ceiling); told = true {
		if !told {
			v.node.report(Event{Event: "waiting", Reason: fmt.Sprintf("retries have used up this peer's %d reads; raise --max-reads to go on", ceiling)})
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second): // for a refund
		}
	}
	if ceiling > 0 {
		return v.node.disk.sync()
	}
	return nil
}

func (v *vault) refund(chunks int) { v.add(-int64(chunks), 0) }

func (v *vault) add(chunks, ceiling int64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if ceiling > 0 && v.reads+chunks > ceiling {
		return false
	}
	v.reads += chunks
	v.node.disk.store.SetReads(v.reads)
	return true
}

func (v *vault) retrying(err error, wait time.Duration) {
	v.mu.Lock()
	quiet := time.Since(v.warned) < 10*time.Second
	if !quiet {
		v.warned = time.Now()
	}
	v.mu.Unlock()
	if !quiet {
		v.node.cfg.Log.Warn("a read from the vault failed", "err", err, "retry_in", wait)
	}
}

func (v *vault) startRead(piece int) {
	ctx, cancel := context.WithCancel(v.node.ctx)
	r := &pieceRead{cancel: cancel, began: time.Now(), data: make([]byte, v.node.job.Layout.Piece(piece).Size)}
	v.mu.Lock()
	r.saved = int64(copy(r.data, v.parts[piece]))
	r.arrived.Store(r.saved)
	v.active[piece] = r
	v.mu.Unlock()

	v.node.workers.Go(func() {
		defer cancel()
		parallel, err := v.fill(ctx, piece, r)
		if ctx.Err() != nil {
			return // what arrived is still in active, for the last sync
		}
		if err != nil {
			v.node.stop(err)
			return
		}
		v.node.step(protocol.PieceRead{Piece: piece, Root: v.node.job.Root(piece, r.data), Data: r.data, Parallel: parallel})
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.active[piece] == r && v.node.ctx.Err() == nil {
			delete(v.active, piece)
		}
	})
}

func (v *vault) cancelRead(piece int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r := v.active[piece]; r != nil {
		r.cancel()
		delete(v.active, piece)
	}
}

// fill reads the rest of a piece, around the chunks that spot checks have paid for.
func (v *vault) fill(ctx context.Context, piece int, r *pieceRead) (parallel int, err error) {
	j := v.node.job
	at := j.Layout.Piece(piece)
	var first time.Time
	for from := int(r.arrived.Load()); from < at.Size; from = int(r.arrived.Load()) {
		to, known := v.nextKnown(at, from)
		if to > from {
			err := v.reader.Read(ctx, j.Files[at.File], at.Offset+int64(from), r.data[from:to], func(n int) {
				if first.IsZero() {
					first = time.Now()
				}
				r.arrived.Store(int64(from + n))
			})
			if err != nil {
				return 0, err
			}
		}
		r.arrived.Store(int64(to + copy(r.data[to:], known)))
	}
	if first.IsZero() {
		return 0, nil
	}
	return v.pace(first.Sub(r.began).Seconds(), time.Since(r.began).Seconds()), nil
}

// nextKnown finds the first chunk of a piece, from an offset on, that is already paid for.
func (v *vault) nextKnown(at dataset.Piece, from int) (offset int, data []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	size := v.node.job.ChunkSize
	for offset = from; offset < at.Size && len(v.chunks) > 0; offset += size {
		if data := v.chunks[at.FirstChunk+int64(offset/size)]; data != nil {
			return offset, data
		}
	}
	return at.Size, nil
}

// pace returns how many reads must overlap to hide the vault's latency. More
// would only share one throttle, and keep each piece from the fleet for longer.
func (v *vault) pace(wait, took float64) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wait == 0 || wait < v.wait {
		v.wait = wait
	}
	v.wait += (wait - v.wait) / 64
	if each := took / float64(max(len(v.active), 1)); v.transfer == 0 {
		v.transfer = each
	} else {
		v.transfer += (each - v.transfer) / 4
	}
	return int(min(1+math.Ceil(2*v.wait/v.transfer), maxParallelReads))
}

func (v *vault) readChunk(chunk int64) {
	j := v.node.job
	at := j.Layout.Chunk(chunk)
	piece, index := j.Layout.Locate(chunk)
	v.mu.Lock()
	data := v.chunks[chunk]
	if from := index * j.ChunkSize; len(v.parts[piece]) >= from+at.Size {
		data = v.parts[piece][from : from+at.Size]
	}
	v.mu.Unlock()
	if data == nil {
		data = make([]byte, at.Size)
		if err := v.reader.Read(v.node.ctx, j.Files[at.File], at.Offset, data, nil); err != nil {
			v.node.stop(err)
			return
		}
		v.node.disk.record(chunkRecord, slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(chunk)), data))
		v.mu.Lock()
		v.chunks[chunk] = data
		v.mu.Unlock()
	}
	v.node.step(protocol.ChunkRead{Chunk: chunk, Data: data})
}

// saveParts hands the store what has arrived of the reads under way.
func (v *vault) saveParts() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for piece, r := range v.active {
		if arrived := r.arrived.Load(); arrived > r.saved {
			r.saved = arrived
			v.node.disk.store.SavePart(piece, r.data[:arrived])
		}
	}
}

func (v *vault) forgetParts(saved []int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, piece := range saved {
		delete(v.parts, piece)
	}
}
