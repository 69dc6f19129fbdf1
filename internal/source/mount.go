package source

import (
	"context"
	"time"

	"mete/internal/dataset"
)

// MountOf returns the mount within which a source's versions hold. It is zero unless the source is a path on a local disk.
func MountOf(ctx context.Context, s Source) (m dataset.Mount, err error) {
	if mount := s.Traits().Mount; mount != nil {
		err = Retry(ctx, OnRetry(ctx), func() (err error) {
			m, err = mount(ctx)
			return err
		})
	}
	return m, err
}

// MountIfKnown is MountOf for a job that can do without its source. If the source does not answer soon, it returns a mount that is no disk's.
func MountIfKnown(ctx context.Context, s Source) (m dataset.Mount) {
	if mount := s.Traits().Mount; mount != nil {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		var err error
		if m, err = mount(ctx); err != nil {
			return dataset.Mount{ID: 1}
		}
	}
	return m
}
