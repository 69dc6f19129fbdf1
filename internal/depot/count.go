package depot

// No request leaves for the vault until the count of reads on the disk covers it, so that no kill or power cut
// leaves the count below the bill. To spare each request a sync of its own, a sync books some reads ahead.

// Reads is the count of chunks asked of the vault, in all runs.
func (d *Depot) Reads() int64 { return d.reads.Load() }

// Charge adds to the count, unless that would pass a ceiling above zero. A refund is negative.
func (d *Depot) Charge(chunks, ceiling int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ceiling > 0 && d.Reads()+chunks > ceiling {
		return false
	}
	if d.reads.Add(chunks); chunks < 0 {
		d.booked += chunks
		d.covered = min(d.covered, d.booked)
	}
	d.SetReads(max(d.Reads(), d.booked))
	return true
}

// Covers reports whether the count on the disk is at least this one, and will stay so.
func (d *Depot) Covers(reads int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return reads <= d.covered
}

// book has the next sync put the count ahead by twice what was read since the last, but at most by so many chunks.
// So steady reading seldom waits for a sync, and the count of an idle peer is exact.
func (d *Depot) book(most int64) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	reads := d.Reads()
	d.booked, d.lastReads = reads+max(min(2*(reads-d.lastReads), most), 0), reads
	d.covered = min(d.covered, d.booked)
	d.SetReads(d.booked)
	return d.booked
}
