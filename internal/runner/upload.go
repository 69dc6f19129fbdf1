package runner

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/protocol/verify"
	"mete/internal/resolve"
	"mete/internal/source"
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
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for i, f := range files[:min(len(files), largeSample)] {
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

// AwaitChange returns when the vault no longer describes one of the files as Misfits did, or ctx ends.
func (u Upload) AwaitChange(ctx context.Context, misfits []dataset.File) {
	for i := 0; backoff.Sleep(ctx, u.Gap) == nil; i++ {
		was := misfits[i%len(misfits)]
		if now, err := u.Source.Stat(ctx, was.Name); err == nil && now.Version != was.Version {
			return
		}
	}
}

// Misfits is for a job at out that has just found bytes of the right size which fail the seal.
// It returns the files at fault, as the vault describes them now.
func (u Upload) Misfits(ctx context.Context, out string) (files []dataset.File) {
	past, lacks := readProgress(out)
	if lacks == nil {
		return nil
	}
	_, records := depot.Left(past.Job, past.Records)
	asked := map[int]bool{}
	for _, piece := range slices.Backward(verify.Testify(past.Job, records).Misfits) {
		if n := past.Job.Layout.Piece(piece).File; lacks[piece] && !asked[n] && len(asked) < smallSample {
			asked[n] = true
			if f, err := u.Source.Stat(ctx, past.Job.Files[n].Name); err == nil {
				files = append(files, f)
			}
		}
	}
	return files
}

// Lacking returns the files of which the job at out has yet to save some piece.
func Lacking(out string) (files []dataset.File) {
	past, lacks := readProgress(out)
	if lacks == nil {
		return nil
	}
	for n, f := range past.Job.Files {
		if first, end := past.Job.Layout.FilePieces(n); !f.Seal && slices.Contains(lacks[first:end], true) {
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
	for _, p := range past.Pieces {
		if p.Settled && p.Index < len(lacks) {
			lacks[p.Index] = false
		}
	}
	return past, lacks
}
