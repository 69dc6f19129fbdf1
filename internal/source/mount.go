package source

import (
	"context"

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
