package backend

import (
	"context"
	"fmt"
)

// A Sharer is a backend whose listings one node can make for another. See docs/design/sources.md.
type Sharer interface {
	// Scope names the tree, and every setting that bears on how it is listed. It has no credentials.
	Scope() string
	// Adopt leaves the backend as its own List would have, had that returned l. The caller has just had it Peek at l's first page, and
	// Stat one of the files. Adopt reports false, and changes nothing, if this node has met something that l's maker did not.
	Adopt(l Listing) bool
}

// Scope returns the options that bear on a listing, as part of Sharer.Scope.
func (o Options) Scope() string {
	return fmt.Sprintf("%q %v", o.Canonical, []bool{o.TrustCache, o.IgnoreETags, o.HangUpsDeny, o.NoLiars, o.SumsWaived, o.SkipUnusableKeys, o.AllowEmpty})
}

type relistKey struct{}

// Relisting marks a List that only checks the one before it, within one look at the vault.
func Relisting(ctx context.Context) context.Context { return context.WithValue(ctx, relistKey{}, true) }

// Relists reports whether Relisting has marked ctx.
func Relists(ctx context.Context) bool { return ctx.Value(relistKey{}) != nil }

type requestHookKey struct{}

// WithRequestHook has a listing made under ctx call hook before each of its later requests, from any goroutine. Repeats do not count.
func WithRequestHook(ctx context.Context, hook func()) context.Context {
	return context.WithValue(ctx, requestHookKey{}, hook)
}

func noteRequest(ctx context.Context) {
	if hook, ok := ctx.Value(requestHookKey{}).(func()); ok {
		hook()
	}
}
