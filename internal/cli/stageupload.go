package cli

// This file has a staged host wait for a release that is being published.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/runner"
	"mete/internal/source"
	"mete/internal/stage"
)

func isHalfUploaded(err error) bool {
	return errors.Is(err, resolve.ErrNoMarker) || errors.Is(err, resolve.ErrUnfitSeal) || errors.Is(err, source.ErrUnsteady)
}

func isUnserved(err error) bool {
	return errors.Is(err, source.ErrNotFound) || errors.Is(err, source.ErrChanged)
}

// findsNoRelease reports whether err may only be due to what the vault lists just now. Half an upload can meet any of the refusals of a listing.
func (s *stagedGet) findsNoRelease(err error) bool {
	ofThisHost := errors.Is(err, disk.ErrLocked) || errors.Is(err, source.ErrDenied) || errors.As(err, new(syscall.Errno))
	return isHalfUploaded(err) || isUnserved(err) || err != nil && !s.vetted && !ofThisHost
}

// mayBeUploading reports whether a host that could begin no job should try again.
func (s *stagedGet) mayBeUploading(err error, waited time.Duration) bool {
	return s.Moved && (isHalfUploaded(err) || s.findsNoRelease(err) && waited < stage.DoubtfulWait)
}

// vet refuses a job that lacks the files, or the seal, that this run has found before. A publisher removes those before an upload.
func (s *stagedGet) vet(j *job.Job, l resolve.Listing) error {
	h := s.host
	hasFiles := j.Files.ContainsFunc(func(f dataset.File) bool { return f.Mode.IsRegular() })
	switch {
	case h.found.Files && !hasFiles && !s.flags.policy.AllowEmpty:
		return fmt.Errorf("the files that this run began with are %w; if it is to be empty, give --allow-empty", source.ErrNotFound)
	case h.found.Seal && l.Seal == nil && !s.flags.skipUnfitSeal:
		return fmt.Errorf("this run began under a seal, but one for the new release is %w; if there is to be none, run it again", source.ErrNotFound)
	}
	s.vetted, h.hadJob = true, true
	h.found.Add(stage.Found{Files: hasFiles, Seal: j.Rule == job.Seal})
	return nil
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
	if isUnserved(err) {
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
	for i, f := range j.resolved.Job.Files.All() {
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

// nextTry returns when to try again though the vault shows no change. Under --ignore-etags it cannot show one. Otherwise
// a version gets one such try, since it may have come between the read that failed and the snapshot.
func (s *stagedGet) nextTry(wrong *runner.Snapshot) time.Duration {
	const soon = 2 * time.Second
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.flags.options.IgnoreETags && s.job.Load().unserved.Load() == nil {
		h.blindTries++
		return backoff.Doubled(soon, stage.DoubtfulWait, h.blindTries-1)
	} else if wrong != nil && !h.misfits.Add(wrong) {
		return soon
	}
	return stage.DoubtfulWait
}

// awaitPublisher reports whether the job's manifest, or the file that has failed it, may have been replaced within stage.DoubtfulWait. It reads none of the data.
func (s *stagedGet) awaitPublisher(ctx context.Context, why string) bool {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithTimeout(ctx, stage.DoubtfulWait)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	upload := runner.Upload{Source: s.job.Load().Source, Gap: 3 * time.Second}
	wrong := upload.Snapshot(ctx, s.job.Load().out)
	if gap := s.nextTry(wrong); gap < stage.DoubtfulWait {
		defer time.AfterFunc(gap, func() { stop(errRepublished) }).Stop()
	}
	if wrong != nil {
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
