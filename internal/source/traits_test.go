package source_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// A bareBackend declares nothing. Its one file is overwritten, or removed, during each read.
type bareBackend struct {
	backend.Backend
	gone error
}

func (bareBackend) Traits() backend.Traits { return backend.Traits{Tree: true} }

func (bareBackend) List(context.Context) (backend.Listing, error) {
	return backend.Listing{Files: []dataset.File{{Name: "a", Size: 4, Version: "old"}}}, nil
}

func (bareBackend) Open(context.Context, dataset.File, int64, int64) (*backend.Answer, error) {
	return &backend.Answer{ReadCloser: io.NopCloser(strings.NewReader("olew"))}, nil
}

func (b bareBackend) Stat(_ context.Context, f dataset.File, _ backend.StatOptions) (dataset.File, error) {
	f.Version = "new"
	return f, b.gone
}

func TestABackendThatDeclaresNothingIsTrustedWithNothing(t *testing.T) {
	t.Parallel()
	for _, gone := range []error{nil, source.ErrNotFound} {
		src := source.Over(bareBackend{gone: gone})
		l, err := src.List(t.Context())
		if err != nil || len(l.Gaps) == 0 || !l.LedAway {
			t.Fatalf("listed %+v, %v", l, err)
		}
		reader := source.Reader{Source: src, ChunkSize: 1}
		err = reader.Read(t.Context(), l.Files[0], 0, make([]byte, 4), func(int) { t.Error("a chunk was used") })
		if !errors.Is(err, source.ErrChanged) {
			t.Errorf("the read ends with %v", err)
		}
	}
}
