package source

import (
	"context"

	"mete/internal/dataset"
)

// Exposed reports whether a source's bytes may be damaged in transit.
//
//go:fix inline
func Exposed(s Source) bool { return !s.Traits().Protected }

// Crowded is now Traits.Rechecker.Unconfirmed.
func Crowded(s Source, files []dataset.File) [][]int {
	if r := s.Traits().Rechecker; r != nil {
		return r.Unconfirmed(files)
	}
	return nil
}

// Overwritten is now Traits.Rechecker.Recheck.
//
//go:fix inline
func Overwritten(ctx context.Context, s Source, files []dataset.File, folder []int) ([]int, error) {
	return s.Traits().Rechecker.Recheck(ctx, files, folder)
}

type statOptionsKey struct{}

func statOptions(ctx context.Context) StatOptions {
	o, _ := ctx.Value(statOptionsKey{}).(StatOptions)
	return o
}

// PastCaches is now an option of Source.With.
func PastCaches(ctx context.Context) context.Context {
	return context.WithValue(ctx, statOptionsKey{}, StatOptions{PastCaches: true})
}

// AsServed is now an option of Source.With.
func AsServed(ctx context.Context) context.Context {
	return context.WithValue(ctx, statOptionsKey{}, StatOptions{AsServed: true})
}
