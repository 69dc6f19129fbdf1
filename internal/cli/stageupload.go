package cli

// This file has a staged host wait for a release that is being published.

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/runner"
	"mete/internal/source"
	"mete/internal/stage"
)

// doubtfulWait bounds the wait for what may as well be a lasting mistake: data that is gone, or that fails its manifest.
const doubtfulWait = 15 * time.Minute

func isHalfUploaded(err error) bool {
	return errors.Is(err, resolve.ErrNoMarker) || errors.Is(err, resolve.ErrUnfitSeal) || errors.Is(err, source.ErrUnsteady)
}

func isDoubtful(err error) bool {
	return errors.Is(err, source.ErrNotFound) || errors.Is(err, source.ErrChanged) || errors.Is(err, resolve.ErrUnfitChecksums)
}

// mayBeUploading reports whether a host that could begin no job should try again.
func mayBeUploading(r stage.Round, err error, waited time.Duration) bool {
	return r.Moved && (isHalfUploaded(err) || isDoubtful(err) && waited < doubtfulWait)
}

func sayUploading(a stage.Assignment, why string) {
	slog.New(slog.NewJSONHandler(a, nil)).Warn("waiting for the upload to end; --timeout bounds that", "why", why)
	a.Report(event.Event{Event: event.Waiting, Reason: why})
}

func pauseForUpload(ctx context.Context, try int) error {
	return backoff.Sleep(ctx, backoff.Doubled(time.Second, stage.LongestUploadPause, try))
}

// A stagedJob is a job that a host has begun. As its source, it notes which file the vault has failed to serve.
type stagedJob struct {
	source.Source
	resolved resolve.Resolved
	out      string
	unserved atomic.Pointer[dataset.File]
	node     atomic.Pointer[node.Node]
	misfit   atomic.Pointer[dataset.File]
}

func (j *stagedJob) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	answer, err := j.Source.Open(ctx, f, off, n)
	if isDoubtful(err) {
		j.unserved.Store(&f)
	}
	return answer, err
}

func (j *stagedJob) servedAgain(ctx context.Context) bool {
	f := j.unserved.Load()
	if f == nil {
		return false
	}
	served, _ := resolve.Serves(ctx, j.Source, *f)
	return served
}

// misfitReplaced reports whether the first file that fails its checksum has got a new version since the first call.
func (j *stagedJob) misfitReplaced(ctx context.Context) bool {
	n := j.node.Load()
	for i, f := range j.resolved.Job.Files {
		if was := j.misfit.Load(); n != nil && n.FailsChecksum(i) && (was == nil || was.Name == f.Name) {
			now, err := j.Stat(ctx, f.Name)
			if err != nil {
				return false
			}
			now.Name = f.Name
			j.misfit.CompareAndSwap(nil, &now) // a listing may spell versions in another way
			was := j.misfit.Load()
			return now.Name == was.Name && (now.Size != was.Size || now.Version != was.Version)
		}
	}
	return false
}

// awaitPublisher reports whether the job's manifest, or the file that has failed it, is replaced within doubtfulWait. It reads none of the data.
func (s *stagedGet) awaitPublisher(ctx context.Context, why string) bool {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithTimeout(ctx, doubtfulWait)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	upload := runner.Upload{Source: s.job.Load().Source, Gap: 3 * time.Second}
	if wrong := upload.Snapshot(ctx, s.job.Load().out); wrong != nil {
		watching.Go(func() {
			upload.AwaitChange(ctx, wrong, stage.LongestUploadPause)
			stop(errRepublished)
		})
	}
	for try := 0; ; try++ {
		if j := s.job.Load(); j.resolved.ManifestRenewed(ctx) || j.servedAgain(ctx) || j.misfitReplaced(ctx) {
			return true
		} else if try == 0 && ctx.Err() == nil {
			sayUploading(s.Assignment, why)
		}
		if pauseForUpload(ctx, try) != nil {
			return context.Cause(ctx) == errRepublished
		}
	}
}
