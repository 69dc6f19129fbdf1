package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/protocol/step"
	"mete/internal/resolve"
	"mete/internal/source"
)

const maxParallelReads, maxReadingBytes = 16, 16 << 20

// lastReads is how long the reads that have room on disk may go on, once one has none.
const lastReads = time.Second

// A Vault makes the reads that the core asks for, and counts them.
type Vault struct {
	*shared
	reader source.Reader
	// unsummed says, by file, whether a presumed sum turned out to be none.
	unsummed sync.Map
	// onDisk counts the reads that wait for the disk, and so have no request out.
	onDisk atomic.Int64

	mu        sync.Mutex
	active    map[int]*pieceRead
	chunks    map[int64]*request // spot checks so far
	calledOff []*request         // that may still be on their way
	warned    time.Time          // when a failed read was last logged
	trouble   error              // of the last read, if that failed
	since     time.Time          // and when the failures began

	wait, transfer float64 // seconds for a read to begin, and per piece once it has
}

type pieceRead struct {
	*depot.Reading
	request *request
	began   time.Time
}

func newVault(s *shared) *Vault {
	v := &Vault{shared: s, active: map[int]*pieceRead{}, chunks: map[int64]*request{}}
	v.reader = source.Reader{Source: s.cfg.Reading(s.cfg.Source), ChunkSize: s.job.ChunkSize, Sealed: len(s.job.SealPages) > 0,
		Charge: v.charge, Refund: v.refund, OnRetry: v.retrying, Bytes: &cmp.Or(s.cfg.Meter, new(resolve.Meter)).Bytes, RefusePlaintext: s.cfg.RefusePlaintext}
	return v
}

// Count is the chunks that have been asked of the vault, in all runs of the job.
func (v *Vault) Count() int64 { return v.depot.Reads() }

// charge counts an attempt before it is made. Under a ceiling the count is made
// durable first, so that not even a crash lets the bill pass it.
func (v *Vault) charge(ctx context.Context, chunks int) error {
	v.onDisk.Add(1)
	defer v.onDisk.Add(-1)
	for v.disk.lagging() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(50 * time.Millisecond):
		}
	}
	ceiling := v.cfg.MaxReads
	for told := false; !v.depot.Charge(int64(chunks), ceiling); told = true {
		if !told {
			v.host.Report(event.Event{Event: event.Waiting, Reason: fmt.Sprintf("retries have used up this peer's %d reads; raise --max-reads to go on", ceiling)})
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second): // for a refund
		}
	}
	if ceiling > 0 {
		return v.disk.Sync()
	}
	return nil
}

func (v *Vault) refund(chunks int) { v.depot.Charge(-int64(chunks), 0) }

func (v *Vault) retrying(err error, wait time.Duration) {
	v.mu.Lock()
	if v.trouble == nil {
		v.since = time.Now()
	}
	v.trouble = err
	quiet := time.Since(v.warned) < 10*time.Second
	if !quiet {
		v.warned = time.Now()
	}
	v.mu.Unlock()
	if !quiet {
		v.cfg.Log.Warn("a read from the vault failed", "err", err, "retry_in", wait)
	}
}

// shortTrouble is how long reads may fail before that is a wait. A vault that throttles refuses some all the time.
const shortTrouble = 5 * time.Second

// Trouble says why reads fail, if they have for a while, and one is still wanted.
func (v *Vault) Trouble() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.trouble == nil || len(v.active) == 0 || time.Since(v.since) < shortTrouble {
		return ""
	}
	return "a read from the vault failed, and is being tried again: " + v.trouble.Error()
}

// StartPiece begins to read a piece. The core gets step.PieceRead.
func (v *Vault) StartPiece(piece int) {
	r := &pieceRead{Reading: v.depot.Begin(piece), request: newRequest(v.ctx, piece), began: time.Now()}
	v.mu.Lock()
	v.active[piece] = r
	v.mu.Unlock()

	v.workers.Go(func() {
		defer r.request.end()
		v.onDisk.Add(1)
		err := v.depot.Prepare(r.Reading)
		v.onDisk.Add(-1)
		if err != nil {
			time.AfterFunc(lastReads, func() { v.host.Stop(err) })
			return
		}
		parallel, err := v.fill(r)
		if err == nil && v.cfg.Table != nil {
			err = v.checkSeal(r)
		}
		read := step.PieceRead{Piece: piece, Data: r.Data, Parallel: parallel}
		if err == nil && v.cfg.ReadTwice {
			read.Data, err = v.readAgainIfUnguarded(r)
		}
		if err == nil {
			err = v.checkWholeFile(r.request, &read)
		}
		if r.request.wanted.Err() != nil {
			v.depot.LogPart(r.Reading)
			v.depot.Abandon(r.Reading) // more may have arrived since it was called off
			return
		}
		if err != nil {
			v.host.Stop(err)
			return
		}
		read.Root = v.job.Root(piece, read.Data)
		v.onDisk.Add(1)
		v.depot.LogPiece(piece, read.Root)
		v.host.Step(read)
		v.onDisk.Add(-1)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.trouble = nil
		if v.active[piece] == r && v.ctx.Err() == nil {
			v.depot.End(r.Reading)
			delete(v.active, piece)
		}
	})
}

// CancelPiece calls off the read of a piece. What has arrived of it is kept.
func (v *Vault) CancelPiece(piece int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r := v.active[piece]; r != nil {
		v.callOff(r.request)
		v.depot.Abandon(r.Reading)
		delete(v.active, piece)
	}
}

// fill reads what is missing of a piece.
func (v *Vault) fill(r *pieceRead) (parallel int, err error) {
	j := v.job
	at := j.Layout.Piece(r.Piece)
	var first time.Time
	for from, to := v.depot.Missing(r.Reading); from < to; from, to = v.depot.Missing(r.Reading) {
		err := v.reader.ReadWhile(r.request.ctx, r.request.wanted, j.Files[at.File], at.Offset+int64(from), r.Data[from:to], func(n int) {
			if first.IsZero() {
				first = time.Now()
			}
			r.Arrived(from + n)
		})
		if err != nil {
			return 0, err
		}
	}
	if first.IsZero() {
		return 0, nil
	}
	return v.pace(first.Sub(r.began).Seconds(), time.Since(r.began).Seconds()), nil
}

// pace returns how many reads must overlap to hide the vault's latency. More
// would only share one throttle, and keep each piece from the fleet for longer.
func (v *Vault) pace(wait, took float64) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	each := took / float64(max(len(v.active), 1))
	if v.transfer == 0 {
		v.wait, v.transfer = wait, each
	}
	v.wait += (wait - v.wait) / 4
	v.transfer += (each - v.transfer) / 4
	return int(min(1+math.Ceil(1.25*v.wait/v.transfer), maxParallelReads, float64(max(maxReadingBytes/v.job.Layout.PieceSize(), 2))))
}

// StartChunk begins a spot check. The core gets step.ChunkRead.
func (v *Vault) StartChunk(chunk int64) {
	piece, _ := v.job.Layout.Locate(chunk)
	r := newRequest(v.ctx, piece)
	v.mu.Lock()
	v.chunks[chunk] = r
	v.mu.Unlock()
	v.workers.Go(func() {
		defer r.end()
		v.readChunk(r, chunk)
	})
}

// CancelChunk calls off a spot check.
func (v *Vault) CancelChunk(chunk int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r := v.chunks[chunk]; r != nil {
		v.callOff(r)
	}
}

// readSingly reads one chunk for a spot check. Peers are convicted by it before any checksum could show that it was
// damaged, so under ReadTwice it is read twice even if its file has a checksum. earlier is any first read of it.
func (v *Vault) readSingly(r *request, at dataset.Piece, earlier ...[]byte) ([]byte, error) {
	f := v.job.Files[at.File]
	read := func(_ int64, buf []byte) error { return v.reader.ReadWhile(r.ctx, r.wanted, f, at.Offset, buf, nil) }
	if v.cfg.ReadTwice {
		return resolve.ReadAlike(dataset.File{Name: f.Name, Size: int64(at.Size)}, read, earlier...)
	}
	data := make([]byte, at.Size)
	return data, read(0, data)
}

func (v *Vault) readChunk(r *request, chunk int64) {
	if data, err := v.chunk(r, chunk); err == nil {
		v.host.Step(step.ChunkRead{Chunk: chunk, Data: data})
	} else if r.wanted.Err() == nil {
		v.host.Stop(err)
	}
}

// chunk returns a spot check, and reads only what has not been paid for.
func (v *Vault) chunk(r *request, chunk int64) ([]byte, error) {
	kept, once := v.depot.KeptChunk(chunk)
	if kept != nil && !(once && v.cfg.ReadTwice) {
		return kept, nil
	}
	data, err := v.readSingly(r, v.job.Layout.Chunk(chunk), kept)
	if err == nil {
		v.depot.LogChunk(chunk, data)
		v.depot.KeepChunk(chunk, data)
	}
	return data, err
}

// checkSeal compares a piece that was just read with the table, and gives it a second read.
func (v *Vault) checkSeal(r *pieceRead) error {
	j := v.job
	sound := func() bool { return v.cfg.Table.Allows(r.Piece, j.Root(r.Piece, r.Data)) }
	if sound() {
		return nil
	}
	at := j.Layout.Piece(r.Piece)
	r.Arrived(0)
	v.depot.End(r.Reading) // so that no sync looks at its bytes meanwhile
	if err := v.reader.ReadWhile(r.request.ctx, r.request.wanted, j.Files[at.File], at.Offset, r.Data, nil); err != nil || sound() {
		return err
	}
	return errors.New(j.SealMisfit(r.Piece))
}

// HeldByDisk reports whether there are reads, and all of them wait for the disk.
func (v *Vault) HeldByDisk() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.active) > 0 && v.onDisk.Load() >= int64(len(v.active))
}
