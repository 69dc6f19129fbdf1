package backend

import (
	"context"

	"mete/internal/dataset"
)

type earlierWalkKey struct{}

// WithEarlierWalk gives List the Walk of a listing that another process made of the same vault.
func WithEarlierWalk(ctx context.Context, walk dataset.Hash) context.Context {
	return context.WithValue(ctx, earlierWalkKey{}, walk)
}

// EarlierWalk returns what WithEarlierWalk was given, or zero.
func EarlierWalk(ctx context.Context) dataset.Hash {
	walk, _ := ctx.Value(earlierWalkKey{}).(dataset.Hash)
	return walk
}

type modesOnlyKey struct{}

// WithModesOnly tells List that the caller wants only the type and the mode of each name, and draws nothing from one that is missing.
// A source may then leave out the versions, and the second walk that would show the entries to be those of one moment.
func WithModesOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, modesOnlyKey{}, true)
}

// ModesOnly reports whether the context comes from WithModesOnly.
func ModesOnly(ctx context.Context) bool { return ctx.Value(modesOnlyKey{}) != nil }

// Recalls reports whether this process's first listing, which has this SumOfPages, is the one that an earlier process
// made sure of. The tree then once stood so, and need not be listed again. Call it before Swap.
func (m *Memory) Recalls(ctx context.Context, walk dataset.Hash) bool {
	return m.Last() == nil && walk == EarlierWalk(ctx)
}

// SumOfPages hashes the names and sums of any number of pages.
func SumOfPages(pages []Page) dataset.Hash {
	h := dataset.NewLineHash()
	for _, p := range pages {
		h.Quoted(p.Name).Hex(string(p.Sum[:])).End()
	}
	return h.Sum()
}
