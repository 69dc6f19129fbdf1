package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/replica"
)

// This file finds damage in finished versions. A look at a version's entries is cheap, and finds what was deleted or cut short.
// A scrub reads all its bytes. A job that is done scrubs its own copy, so the caretaker scrubs only where no job is.

const (
	// sampleSize is how many of a version's entries are looked at every few seconds, and for each answer to 'mete status'.
	sampleSize = 64
	// entryPause is the least time between looks at all entries, for each entry.
	entryPause = 100 * time.Microsecond
)

// An entry is what a look expects of one of the dataset's files, folders or links.
type entry struct {
	name, link string
	kind       fs.FileMode
	size       int64
}

func entryOf(f dataset.File) entry { return entry{f.Name, f.Link.String(), f.Mode.Type(), f.Size} }

// sampleOf returns entries from all parts of a dataset. It keeps none of the list's memory.
func sampleOf(files dataset.List) (sample []entry) {
	for i := 0; i < files.Len(); i += (files.Len() + sampleSize - 1) / sampleSize {
		if e := entryOf(files.At(i)); !files.At(i).Seal {
			e.name = strings.Clone(e.name)
			sample = append(sample, e)
		}
	}
	return sample
}

// wrongIn reports whether the entry is known to be missing from a copy, or to have another shape.
func (e entry) wrongIn(root string) bool {
	info, err := disk.OS.Stat(disk.Join(root, e.name))
	if err != nil {
		return disk.Missing(err)
	}
	return info.Type != e.kind || info.Link != e.link || e.kind == 0 && info.Size != e.size
}

// firstWrong returns the first of some entries that a version lacks. Those that the hook may have consumed do not count.
func (a *agent) firstWrong(v version, entries []entry) (entry, bool) {
	root := a.versions.located(v)
	if gone(root) && len(entries) > 0 {
		single := entries[0].name == ""
		return entries[0], !single || !a.hook.took(v)
	} else if at := slices.IndexFunc(entries, func(e entry) bool { return e.wrongIn(root) }); at >= 0 && !a.hook.took(v) {
		return entries[at], true
	}
	return entry{}, false
}

// A lookout looks at the entries of one version from time to time.
type lookout struct {
	due     time.Time // the next look at all of them
	suspect []entry   // what the last look found wrong. It counts only if the next does too, as a repair takes a name away for a moment
}

// look keeps the verdict on a version in step with its entries.
func (l *lookout) look(a *agent, v version) {
	d, root := a.versions.verdicts.of(v), a.versions.located(v)
	if d.health == rotten || d.health == misshapen && a.worksOn(v) {
		return
	}
	if e, wrong := a.firstWrong(v, l.suspect); wrong && !a.versions.away() {
		if d.health != misshapen {
			a.Log.Warn("a part of a version is missing or has changed", "path", disk.Join(root, e.name))
			a.versions.verdicts.condemn(v, misshapen)
		}
		return
	} else if l.suspect != nil && d.health == misshapen { // somebody has put it back
		a.versions.verdicts.update(v, func(d *verdict) { d.health = unread })
	}
	l.suspect = nil
	if e, wrong := a.firstWrong(v, d.sample); wrong {
		l.suspect = []entry{e}
	} else if began := time.Now(); !began.Before(l.due) && len(d.sample) > 0 {
		var count int
		l.suspect, count = wrongEntries(root)
		l.due = time.Now().Add(max(leastPause, pauseFactor*time.Since(began), time.Duration(count)*entryPause))
	}
}

// wrongEntries returns one of a copy's wrong entries, or nil, and how many entries it has.
func wrongEntries(root string) (wrong []entry, count int) {
	found := make(chan entry, 1)
	head, err := depot.Search(root, func(f dataset.File) bool {
		e := entryOf(f)
		if f.Seal || !e.wrongIn(root) {
			return false
		}
		e.name = strings.Clone(e.name)
		select {
		case found <- e:
		default:
		}
		return true
	})
	if err != nil {
		return nil, 0
	} else if len(found) > 0 {
		wrong = []entry{<-found}
	}
	return wrong, head.Count
}

// keepScrubbing reads the version in use back once, and again in each period, unless a job does. It runs until ctx ends.
func (a *agent) keepScrubbing(ctx context.Context, period time.Duration) {
	for wait := min(a.Every, checkWhileServing); backoff.Sleep(ctx, wait) == nil; {
		v := a.versions.inUse()
		d := a.versions.verdicts.of(v)
		due := d.health == unread || d.health != misshapen && period > 0 && time.Since(d.read) >= period
		if wait = min(a.Every, checkWhileServing); v == (version{}) || !due || a.hook.took(v) {
			continue
		} else if err := a.scrub(ctx, v, d.health != unread); err != nil && ctx.Err() == nil {
			a.Log.Warn("could not check the version in use", "version", v, "err", err)
			wait = leastPause
		}
	}
}

// scrub reads a version back, and notes the verdict, unless a job has the version or takes it up meanwhile.
// If it is paced, it takes a tenth of the disk's time.
func (a *agent) scrub(ctx context.Context, v version, paced bool) error {
	verdicts := &a.versions.verdicts
	ctx = verdicts.beginScrub(ctx, v)
	defer verdicts.endScrub(v)
	if a.worksOn(v) || a.versions.away() {
		return nil
	}
	sample, err := a.readBack(ctx, v, paced)
	if ctx.Err() != nil || a.versions.away() || a.hook.took(v) {
		return nil
	} else if err != nil && !errors.Is(err, replica.ErrDamaged) {
		return err
	} else if err != nil {
		a.Log.Warn("the version in use is damaged", "err", err)
	}
	verdicts.update(v, func(d *verdict) {
		if ctx.Err() != nil {
			return
		} else if d.read, d.sample = time.Now(), sample; err != nil {
			d.health = rotten
		} else if d.health != misshapen {
			d.health = intact
		}
	})
	return nil
}

// readBack returns replica.ErrDamaged unless a version has all the entries and bytes on its record.
func (a *agent) readBack(ctx context.Context, v version, paced bool) (sample []entry, err error) {
	root := a.versions.located(v)
	r, err := replica.Open(root)
	if disk.Missing(err) || err == nil && !r.Published() {
		return nil, fmt.Errorf("%s: %w", root, replica.ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	sample = sampleOf(r.Job.Files)
	for f := range r.Job.Files.Values() {
		if !f.Seal && entryOf(f).wrongIn(root) {
			return sample, fmt.Errorf("%s: %w", disk.Join(root, f.Name), replica.ErrDamaged)
		} else if ctx.Err() != nil {
			return sample, ctx.Err()
		}
	}
	if paced {
		return sample, r.Scrub(ctx, a.Checks.Rest)
	}
	return sample, r.Scrub(ctx, nil)
}
