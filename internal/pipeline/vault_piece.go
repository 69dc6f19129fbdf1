package pipeline

import (
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/protocol/step"
	"mete/internal/source"
)

// A pieceRead is one step.Read. It is queued, then begun, filled and finished, by one goroutine.
type pieceRead struct {
	*depot.Reading
	request  *request
	queued   time.Time
	buffer   *[]byte                   // nil until it has begun; set under Vault.mu
	young    *time.Timer               // see quickRead
	answered atomic.Pointer[time.Time] // when its first chunk came
	err      error                     // why it could not be filled
}

func (r *pieceRead) arrived(n int) {
	if r.answered.Load() == nil {
		r.answered.Store(new(time.Now()))
	}
	r.Arrived(n)
}

// quickRead is how long a piece from a fast vault may take before syncs begin to keep what has arrived of it.
// Most are whole by then, and so are written only once. Those may wait quickWrite longer, since a copy in the log would only add
// to the queue of a slow disk. With syncEvery, both must stay well within the promised two seconds.
const quickRead, quickWrite = 250 * time.Millisecond, 500 * time.Millisecond

// begin gives a read its buffer, unless it has one.
func (v *Vault) begin(r *pieceRead) {
	if r.buffer != nil {
		return
	}
	halvings := v.halvings(r.Piece)
	buffer, ok := v.buffers[halvings].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, v.job.Layout.PieceSize()>>halvings))
	}
	v.mu.Lock()
	fast := v.pacer.rate*quickRead.Seconds() > float64(v.load.out)
	v.mu.Unlock()
	if r.Defer(fast); fast {
		r.young = time.AfterFunc(quickRead, func() { r.Defer(false) })
	}
	v.depot.BeginIn(r.Reading, *buffer)
	v.mu.Lock()
	defer v.mu.Unlock()
	r.buffer = buffer
}

// halvings is how often a buffer for the largest piece can be halved, and still hold this one. A pack of tiny files is far smaller.
func (v *Vault) halvings(piece int) int {
	return bits.Len(uint(v.job.Layout.PieceSize()/v.job.Layout.Piece(piece).Size)) - 1
}

// fill reads what is missing of a piece, with a request for each file.
func (v *Vault) fill(r *pieceRead) error {
	if err := r.request.wanted.Err(); err != nil {
		return err
	}
	for v.begin(r); ; {
		gaps := slices.Collect(v.depot.Gaps(r.Reading))
		if len(gaps) == 0 {
			return nil
		} else if err := v.readExtents(r.request, gaps, r.Data, r.arrived); err != nil {
			return err
		}
	}
}

// readExtents reads parts of a piece into their places in data, side by side. If arrived
// is not nil, it is given the offset in the piece up to which each has come.
func (v *Vault) readExtents(r *request, extents []dataset.Extent, data []byte, arrived func(int)) error {
	ranges := make([]source.Range, len(extents))
	for i, e := range extents {
		if ranges[i] = (source.Range{File: v.job.Files.At(e.File), Offset: e.Offset, Buf: e.Of(data)}); arrived != nil {
			ranges[i].Progress = func(n int) { arrived(e.At + n) }
		}
	}
	return v.reader.ReadRanges(r.ctx, r.wanted, ranges...)
}

// finish checks a piece that has been filled, and gives it to the core.
func (v *Vault) finish(r *pieceRead) {
	defer r.request.end()
	read, err := step.PieceRead{Piece: r.Piece, Data: r.Data}, r.err
	if err == nil {
		err = v.check(r, &read)
	}
	if errors.Is(err, source.ErrChanged) && v.cfg.AwaitPeers != nil {
		v.cfg.AwaitPeers(r.request.wanted)
	}
	if r.request.wanted.Err() != nil {
		v.depot.LogPart(r.Reading)
		v.depot.Abandon(r.Reading) // more may have arrived since it was called off
		return
	}
	if err != nil {
		r.Defer(false)
		v.host.Stop(err)
		return
	}
	read.Parallel, read.Unbilled = v.parallel(), v.depot.KeptChunks(r.Reading)
	if r.young != nil && r.young.Stop() {
		r.young.Reset(quickWrite)
	}
	v.onDisk.Add(1)
	if reads := v.depot.NoteOwnRead(r.Reading, read.Data, read.Root); r.Unproved() {
		read.Unproved = true
		v.depot.EndUnproved(r.Reading, read.Data)
	} else {
		v.depot.LogPiece(r.Piece, read.Root, reads...)
	}
	v.host.Step(read)
	v.onDisk.Add(-1)
	if v.ctx.Err() != nil { // the piece may not have been written, so the last sync must keep it
		r.Defer(false)
		return
	}
	v.mu.Lock()
	if v.trouble = nil; v.active[r.Piece] == r {
		delete(v.active, r.Piece)
	}
	v.mu.Unlock()
	if v.depot.End(r.Reading); r.young != nil {
		r.young.Stop()
	}
	v.buffers[v.halvings(r.Piece)].Put(r.buffer)
}

// check holds a piece to the seal, to a second read and to its files' sums, as far as those apply. It sets the data and root of read.
func (v *Vault) check(r *pieceRead, read *step.PieceRead) (err error) {
	read.Root, read.Part = v.depot.Root(r.Reading, r.Data)
	suspects := v.depot.Guesses(r.Piece)
	if v.cfg.Table != nil {
		suspects = append(suspects, slices.Collect(v.job.Layout.Extents(r.Piece)))
	}
	for _, extents := range suspects {
		if !v.sealRefuses(r.Piece, read.Root) {
			break
		}
		v.depot.Discard(r.Reading)
		if err := v.readExtents(r.request, extents, r.Data, nil); err != nil {
			return err
		}
		v.depot.ReadAgain(r.Reading, extents)
		read.Root, read.Part = v.depot.Root(r.Reading, r.Data)
	}
	if v.cfg.Table != nil && v.sealRefuses(r.Piece, read.Root) {
		return errors.New(v.job.SealMisfit(r.Piece))
	}
	if v.cfg.ReadTwice && (r.Resumed() || !v.inQuarantine(r.Piece, read.Root)) {
		if read.Data, err = v.readUnguardedAgain(r); err != nil {
			return err
		}
	}
	if err = v.checkWholeFiles(r, read); &read.Data[0] != &r.Data[0] { // a later read may have corrected it
		read.Root, read.Part = v.depot.Root(r.Reading, read.Data)
	}
	return err
}

// sealRefuses reports whether the seal is known to have another root for a piece.
func (v *Vault) sealRefuses(piece int, root dataset.Hash) bool {
	return v.cfg.Table != nil && !v.cfg.Table.Allows(piece, root) || v.cfg.Earlier != nil && v.cfg.Earlier.Refuses(piece, root)
}

// checkWholeFiles holds each file that lies wholly in a piece to its sum, and reads it once
// more if it fails. So a flipped bit in a small file reaches nobody, and is never signed.
func (v *Vault) checkWholeFiles(piece *pieceRead, read *step.PieceRead) error {
	r := piece.request
	var failed []dataset.Extent
	for e := range v.job.Layout.Extents(read.Piece) {
		if f := v.job.Files.At(e.File); f.Checksum.Known() && int64(e.Size) == f.Size && v.depot.Fills(piece.Reading, e.File) {
			if match, err := v.matches(r.wanted, e.File, e.Of(read.Data)); err != nil {
				return err
			} else if !match {
				v.cfg.Log.Warn("a file does not match its checksum; reading it again", "file", f.Name)
				failed = append(failed, e)
			}
		}
	}
	if len(failed) == 0 {
		return nil
	}
	read.Data = slices.Clone(read.Data) // a sync may be looking at the first read
	if err := v.readExtents(r, failed, read.Data, nil); err != nil {
		return err
	}
	v.depot.ReadAgain(piece.Reading, failed)
	for _, e := range failed {
		match, err := v.matches(r.wanted, e.File, e.Of(read.Data))
		if err != nil {
			return err
		}
		if !match && v.job.LeftToReader(e.File) { // any other file goes on, for all to judge
			read.Mismatch, read.MismatchIn = true, e.File
		}
	}
	return nil
}
