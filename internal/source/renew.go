package source

import (
	"context"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// A renewing backend is made anew when it is denied and its file of credentials has changed.
type renewing struct {
	*backend.Renewing[backend.Backend]
}

// renewed returns the backend that connect makes with the credentials in a file, which need not exist yet.
func renewed(file string, connect func() (backend.Backend, error)) (backend.Backend, error) {
	if !backend.Replaceable(file) {
		return connect()
	}
	r, err := backend.NewRenewing(file, connect)
	return &renewing{r}, err
}

func (r *renewing) Traits() Traits { return r.Current().Traits() }

func (r *renewing) List(ctx context.Context) (Listing, error) {
	return backend.Ask(r.Renewing, func(b backend.Backend) (Listing, error) { return b.List(ctx) })
}

func (r *renewing) Peek(ctx context.Context, p Page) (dataset.Hash, error) {
	return backend.Ask(r.Renewing, func(b backend.Backend) (dataset.Hash, error) { return b.Peek(ctx, p) })
}

func (r *renewing) Stat(ctx context.Context, f dataset.File, o StatOptions) (dataset.File, error) {
	return backend.Ask(r.Renewing, func(b backend.Backend) (dataset.File, error) { return b.Stat(ctx, f, o) })
}

func (r *renewing) Stamp(ctx context.Context, f dataset.File) (dataset.Hash, error) {
	return backend.Ask(r.Renewing, func(b backend.Backend) (dataset.Hash, error) { return b.Stamp(ctx, f) })
}

func (r *renewing) Open(ctx context.Context, f dataset.File, off, n int64) (*Answer, error) {
	return backend.Ask(r.Renewing, func(b backend.Backend) (*Answer, error) { return b.Open(ctx, f, off, n) })
}
