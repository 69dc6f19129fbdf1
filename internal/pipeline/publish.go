package pipeline

import (
	"errors"

	"mete/internal/digest"
	"mete/internal/intact"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// Publish makes the last pass, moves the copy into place, and returns its digest. If it reports false, either the run is
// stopping, or the core has been told of bad pieces and says Complete again once it has them back. Calls must not overlap.
func (d *Disk) Publish() (sum digest.Sum, ok bool) {
	if !d.vault.awaitAnswers() || !d.stillListed() {
		return sum, false
	}
	err := store.ErrCopied
	for tries := 0; errors.Is(err, store.ErrCopied) && tries < maxFailures; tries++ { // the second reads the copies, and makes none
		if err = d.Sync(); err != nil {
			break
		}
		if !d.unpin() || !d.prove() {
			return sum, false
		}
		if _, ok := d.confirm(false); !ok {
			return sum, false
		}
		err = d.replace()
	}
	if lost, ok := errors.AsType[*store.LostError](err); ok {
		d.doubt(lost.Pieces)
	} else if err != nil {
		d.host.Stop(err)
	}
	if err != nil {
		return sum, false
	}
	stamps := d.stamps()
	if !d.prove() { // which reads only what has been written since
		return sum, false
	}
	if sum, ok = d.confirm(true); ok { // publishing waits for the disk, and so takes a while
		d.proof.failures = 0
		d.recordIntact(stamps)
	}
	return sum, ok
}

// replace publishes the copy in place of any older one.
func (d *Disk) replace() error {
	if reclaim := d.cfg.Reclaim; reclaim != nil {
		if err := reclaim(d.ctx); err != nil {
			return err
		}
	}
	return d.depot.PublishAsItIs()
}

// stamps says how each file stands now.
func (d *Disk) stamps() []tripwire.Stamp {
	stamps := make([]tripwire.Stamp, len(d.job.Files))
	for file := range stamps {
		stamps[file], _ = tripwire.StampOf(d.depot.Path(file))
	}
	return stamps
}

// recordIntact follows a check of the whole copy that began after the stamps were taken.
func (d *Disk) recordIntact(stamps []tripwire.Stamp) {
	err := intact.Update(d.cfg.Out, func(r intact.Record) {
		clear(r)
		for file, f := range d.job.Files {
			if sum, ok := d.checker.FileDigest(file); ok && f.Size > 0 {
				r[f.Name] = intact.File{Stamp: stamps[file], Roots: d.roots(file), Digest: sum, Checksum: f.Checksum}
			}
		}
	})
	if err != nil {
		d.cfg.Log.Warn("could not record what was hashed; the next run will hash it again", "err", err)
	}
}
