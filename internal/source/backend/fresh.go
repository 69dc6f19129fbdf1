package backend

import "context"

type freshKey struct{}

// Fresh marks the read of a WholeFile that is rewritten under its name, so that no cache may answer it.
func Fresh(ctx context.Context) context.Context { return context.WithValue(ctx, freshKey{}, true) }

// WantsFresh reports whether Fresh has marked ctx.
func WantsFresh(ctx context.Context) bool { return ctx.Value(freshKey{}) != nil }
