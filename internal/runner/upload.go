package runner

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/verify"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/store"
)

// An Upload is a sealed release that the vault may not serve yet: its publisher is still at work, or a cache has older files.
// The seal keeps such bytes out of the copy. An Upload only saves tries that would fail, by waiting with HEADs, which read no chunk.
type Upload struct {
	Source  source.Source
	Listing resolve.Listing
	// Gap is the time between two questions about a file that is awaited.
	Gap time.Duration
}

// A fleet cannot afford a HEAD from each peer for each file, so AwaitFiles asks about a few. If one is
// missing it asks about more, and so returns when less than 1% of the upload is likely to be left.
const smallSample, largeSample = 8, 256

// AwaitFiles returns when the vault serves a sample of the files, or ctx ends. It calls waiting
// for each that it waits for, and reports whether there was any. It reorders files.
func (u Upload) AwaitFiles(ctx context.Context, files []dataset.File, waiting func(dataset.File)) (waited bool) {
	for i, f := range sample(files, largeSample) {
		if i == smallSample && !waited || ctx.Err() != nil {
			break
		}
		served, err := u.serves(ctx, f)
		if served || err != nil { // the job's own reads deal with a vault that does not answer
			continue
		}
		for waiting(f); !served && backoff.Sleep(ctx, u.Gap) == nil; {
			served, _ = u.serves(ctx, f)
		}
		waited = true
	}
	return waited
}

func (u Upload) serves(ctx context.Context, f dataset.File) (bool, error) {
	if u.Listing.Manifest { // whose versions need not be this vault's
		return resolve.Serves(ctx, u.Source, f)
	}
	now, err := u.Source.Stat(ctx, f.Name)
	if source.Absent(err) {
		return false, nil
	}
	return now.Size == f.Size && now.Version == f.Version, err
}

// A Snapshot is how the vault described some files just after a job had found bytes there, of the right size, that fail the seal.
type Snapshot struct {
	suspects []dataset.File // the file at fault, or those of a pack that may be
	others   []dataset.File // a sample of those that the job lacks too. Only a read could tell which are stale.
}

const snapshotSample = 32

// Snapshot is for a job at out that has just failed. It returns nil if that was not for such bytes.
func (u Upload) Snapshot(ctx context.Context, out string) *Snapshot {
	past, lacks := readProgress(out)
	if lacks == nil {
		return nil
	}
	_, records := depot.Left(past.Job, past.Records)
	testimony := verify.Testify(past.Job, records)
	misfits := slices.DeleteFunc(testimony.Misfits, func(piece int) bool { return !lacks[piece] })
	if len(misfits) == 0 {
		return nil
	}
	stat := func(name string) (dataset.File, error) {
		return source.FollowUp(ctx, func() (dataset.File, error) { return u.Source.Stat(ctx, name) })
	}
	s, others := new(Snapshot), lackingFiles(past.Job, lacks)
	for _, file := range testimony.Suspects(past.Job, misfits[len(misfits)-1]) {
		now, err := stat(past.Job.Files.At(file).Name)
		if err != nil {
			return nil
		}
		s.suspects = append(s.suspects, now)
	}
	for _, f := range sample(others, snapshotSample) {
		if now, err := stat(f.Name); err == nil {
			s.others = append(s.others, now)
		}
	}
	return s
}

// Misfits has the version at which each file last failed its seal, by name.
type Misfits map[string]string

// Add reports whether an earlier try failed at the same versions of a snapshot's files.
func (m Misfits) Add(s *Snapshot) (known bool) {
	known = true
	for _, f := range s.suspects {
		known, m[f.Name] = known && f.Version != "" && !source.AnyVersion(f) && m[f.Name] == f.Version, f.Version
	}
	return known
}

// AwaitChange returns when the vault seems to have moved on from a snapshot, or ctx ends. The file at fault must have
// changed. So must all the others, unless none of them has for the time of settle, since each try at a stale file is paid for.
func (u Upload) AwaitChange(ctx context.Context, s *Snapshot, settle time.Duration) {
	changed := func(was dataset.File) bool {
		now, err := u.Source.Stat(ctx, was.Name)
		return err == nil && now.Version != was.Version
	}
	for backoff.Sleep(ctx, u.Gap) == nil && !slices.ContainsFunc(s.suspects, changed) {
	}
	for left, last := slices.Clone(s.others), time.Now(); ; {
		before := len(left)
		if left = slices.DeleteFunc(left, changed); len(left) < before {
			last = time.Now()
		}
		if len(left) == 0 || time.Since(last) >= settle || backoff.Sleep(ctx, settle/4) != nil {
			return
		}
	}
}

// sample reorders files, and returns up to so many of them.
func sample(files []dataset.File, most int) []dataset.File {
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	return files[:min(len(files), most)]
}

// Lacking returns the files of which the job at out has yet to save some piece.
func Lacking(out string) (files []dataset.File) {
	past, lacks := readProgress(out)
	if lacks == nil {
		return nil
	}
	return lackingFiles(past.Job, lacks)
}

func lackingFiles(j *job.Job, lacks []bool) (files []dataset.File) {
	for n, f := range j.Files.All() {
		if first, end := j.Layout.FilePieces(n); !f.Seal && slices.Contains(lacks[first:end], true) {
			files = append(files, f)
		}
	}
	return files
}

// readProgress returns the record at out, and which pieces it lacks. That is nil if the record cannot be read.
func readProgress(out string) (past depot.Past, lacks []bool) {
	past, err := depot.ReadPast(out)
	if err != nil {
		return past, nil
	}
	lacks = slices.Repeat([]bool{true}, past.Job.Layout.Pieces())
	table, _ := store.ReadTable(out)
	pages, _ := past.Job.Pages()
	for _, p := range past.Pieces {
		if !p.Settled || p.Index >= len(lacks) {
			continue
		}
		if lacks[p.Index] = false; table != nil && p.Index < pages { // a read is saved before its page has come, and may then prove stale
			roots := past.Job.SealedRoots(p.Index, table)
			lacks[p.Index] = roots != nil && job.JoinRoots(roots) != p.Root
		}
	}
	return past, lacks
}
