package source

import (
	"context"

	"mete/internal/dataset"
)

// WatchDigests returns s, but has it call seen with each Answer.Digest, before any byte of that answer can be used.
func WatchDigests(s Source, seen func(f dataset.File, digest dataset.Checksum)) Source {
	return digestWatcher{s, seen}
}

type digestWatcher struct {
	Source
	seen func(dataset.File, dataset.Checksum)
}

func (w digestWatcher) Open(ctx context.Context, f dataset.File, off, n int64) (*Answer, error) {
	answer, err := w.Source.Open(ctx, f, off, n)
	if err == nil && answer.Digest.Known() {
		w.seen(f, answer.Digest)
	}
	return answer, err
}
