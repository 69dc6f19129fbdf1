package source

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/textfile"
)

// A renewing backend is made anew when it is denied and its file of credentials has changed. So no backend need read that file twice.
type renewing struct {
	file    string
	connect func() (backend.Backend, error)

	mu      sync.Mutex
	text    []byte // of the file, just before current was made
	current backend.Backend
}

// renewed returns the backend that connect makes with the credentials in a file, which need not exist yet.
func renewed(file string, connect func() (backend.Backend, error)) (backend.Backend, error) {
	if !backend.Replaceable(file) {
		return connect()
	}
	text, _ := textfile.Read(file) // connect gives the error
	b, err := connect()
	return &renewing{file: file, connect: connect, text: text, current: b}, err
}

// after returns the backend to use after one that was denied, or after nil.
func (r *renewing) after(denied backend.Backend) backend.Backend {
	r.mu.Lock()
	defer r.mu.Unlock()
	if denied != r.current {
		return r.current
	}
	if text, err := textfile.Read(r.file); err == nil && len(text) > 0 && !bytes.Equal(text, r.text) {
		if b, err := r.connect(); err == nil {
			r.text, r.current = text, b
		}
	}
	return r.current
}

// ask repeats a request that was denied for credentials that have since been replaced. A denial is not billed.
func ask[T any](r *renewing, request func(backend.Backend) (T, error)) (T, error) {
	b := r.after(nil)
	answer, err := request(b)
	if errors.Is(err, ErrDenied) {
		if next := r.after(b); next != b {
			return request(next)
		}
	}
	return answer, err
}

func (r *renewing) Traits() Traits { return r.after(nil).Traits() }

func (r *renewing) List(ctx context.Context) (Listing, error) {
	return ask(r, func(b backend.Backend) (Listing, error) { return b.List(ctx) })
}

func (r *renewing) Peek(ctx context.Context, p Page) (dataset.Hash, error) {
	return ask(r, func(b backend.Backend) (dataset.Hash, error) { return b.Peek(ctx, p) })
}

func (r *renewing) Stat(ctx context.Context, f dataset.File, o StatOptions) (dataset.File, error) {
	return ask(r, func(b backend.Backend) (dataset.File, error) { return b.Stat(ctx, f, o) })
}

func (r *renewing) Stamp(ctx context.Context, f dataset.File) (dataset.Hash, error) {
	return ask(r, func(b backend.Backend) (dataset.Hash, error) { return b.Stamp(ctx, f) })
}

func (r *renewing) Open(ctx context.Context, f dataset.File, off, n int64) (*Answer, error) {
	return ask(r, func(b backend.Backend) (*Answer, error) { return b.Open(ctx, f, off, n) })
}
