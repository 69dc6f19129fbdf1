package depot

import "mete/internal/job"

// A piece that came from other peers may have chunks that the vault has served this peer too: in a read that was called off, or as a
// spot check. The journal keeps their hashes. Those prove nothing about the piece, and the running job makes no use of them.
// But where the stored piece has the very same bytes, a later job that trusts no peer may keep them.

// keepServed records that the vault gave this peer data, which lies at this offset of a piece.
func (d *Depot) keepServed(piece, offset int, data []byte) {
	if len(data) > 0 && d.job.Rule != job.Direct {
		keepRun(d.Store, servedRecord, piece, offset, data)
	}
}

// KeepServed is keepServed for what the vault has given a Reading.
func (d *Depot) KeepServed(r *Reading, data []byte) {
	for i := range r.extents {
		e := &r.extents[i]
		from, arrived := 0, int(e.arrived.Load())
		for to := 0; to < arrived; to += d.job.ChunkSize {
			if !r.served(e, to) {
				d.keepServed(r.Piece, e.At+from, e.Of(data)[from:to])
				from = min(to+d.job.ChunkSize, arrived)
			}
		}
		d.keepServed(r.Piece, e.At+from, e.Of(data)[from:arrived])
	}
}

// EndUnproved ends a Reading that is Unproved, and has given data. The next Reading of
// its piece asks the vault for all of it, but later jobs can still tell which chunks this peer had read.
func (d *Depot) EndUnproved(r *Reading, data []byte) {
	d.End(r)
	d.mu.Lock()
	own := Remnants{r.Piece: d.partials[r.Piece]}.OnlyOwn()
	d.mu.Unlock()
	d.Forget(r.Piece, r.Piece+1)
	for _, kept := range own[r.Piece] {
		kept.keep(d.Store, servedRecord)
	}
	d.KeepServed(r, data)
	d.Discard(r)
}

// AddServed adds what keepServed has recorded in some pieces, as if KeepOwnRemnant had, unless the job has since let go of their reads.
func (rs Remnants) AddServed(j *job.Job, records [][]byte, wanted func(piece int) bool) {
	d := forReplay(j)
	for _, record := range records {
		if len(record) > 0 && record[0] == servedRecord {
			d.recoverPartial(ownRunRecord, record[1:])
		} else if len(record) > 0 && record[0] == forgetRecord {
			d.replay([][]byte{record})
		}
	}
	for piece, served := range d.partials {
		if wanted(piece) {
			rs[piece] = append(rs[piece], served...)
		}
	}
}

// served reports whether the chunk at this offset of an extent is none that the Reading found on the disk, or is a spot check.
func (r *Reading) served(e *filling, offset int) bool {
	return offset >= e.begun && r.salvaged[e.At+offset] == nil
}

// keepServedIn is keepServed for the spot checks and the saved beginning of a piece that is being written.
func (d *Depot) keepServedIn(piece int) {
	at := d.job.Layout.Piece(piece)
	d.mu.Lock()
	defer d.mu.Unlock()
	for chunk := at.FirstChunk; chunk < at.FirstChunk+int64(at.Chunks) && len(d.chunks) > 0 && !KeepsOwnChunks(d.job); chunk++ {
		d.keepServed(piece, d.job.Layout.ChunkOffset(chunk), d.chunks[chunk])
	}
	if !d.borrowed[piece] && d.partials.Own(piece) {
		for offset, run := range partRuns(at, d.parts[piece]) {
			d.keepServed(piece, offset, run)
		}
	}
}
