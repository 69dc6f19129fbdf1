package cli

// This file has a staged host wait for a release that is being published.

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/stage"
)

// doubtfulWait bounds the wait for what may as well be a lasting mistake: data that is gone, or that fails its manifest.
const doubtfulWait = 15 * time.Minute

func isHalfUploaded(err error) bool {
	return errors.Is(err, resolve.ErrNoMarker) || errors.Is(err, resolve.ErrUnfitSeal) || errors.Is(err, source.ErrUnsteady)
}

// mayBeUploading reports whether a host that could begin no job should try again.
func mayBeUploading(r stage.Round, err error, waited time.Duration) bool {
	doubtful := errors.Is(err, source.ErrNotFound) || errors.Is(err, source.ErrChanged) || errors.Is(err, resolve.ErrUnfitChecksums)
	return r.Resumed && isHalfUploaded(err) || r.Moved && doubtful && waited < doubtfulWait
}

func sayUploading(a stage.Assignment, why string) {
	slog.New(slog.NewJSONHandler(a, nil)).Warn("waiting for the upload to end; --timeout bounds that", "why", why)
	a.Report(event.Event{Event: event.Waiting, Reason: why})
}

func pauseForUpload(ctx context.Context, try int) error {
	return backoff.Sleep(ctx, backoff.Doubled(time.Second, 30*time.Second, try))
}

// awaitManifest reports whether the job's manifest is replaced within doubtfulWait. It reads none of the data.
func (s *stagedGet) awaitManifest(ctx context.Context, why string) bool {
	ctx, cancel := context.WithTimeout(ctx, doubtfulWait)
	defer cancel()
	for try := 0; ; try++ {
		if s.job.Load().ManifestRenewed(ctx) {
			return true
		} else if try == 0 && ctx.Err() == nil {
			sayUploading(s.Assignment, why)
		}
		if pauseForUpload(ctx, try) != nil {
			return false
		}
	}
}
