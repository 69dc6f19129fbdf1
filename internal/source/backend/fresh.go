package backend

import "context"

type freshKey struct{}

// Fresh marks the read of a WholeFile, or a Stat with StatOptions.PastCaches, that must fail sooner than take a cache's answer.
func Fresh(ctx context.Context) context.Context { return context.WithValue(ctx, freshKey{}, true) }

// WantsFresh reports whether Fresh has marked ctx.
func WantsFresh(ctx context.Context) bool { return ctx.Value(freshKey{}) != nil }
