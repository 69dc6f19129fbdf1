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

type singleWalkKey struct{}

// WithSingleWalk tells List that the caller takes each entry by itself, and draws nothing from a name that is missing.
// The entries then need not be those of one moment, so a source may leave out the walk that would confirm the first.
func WithSingleWalk(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleWalkKey{}, true)
}

// SingleWalk reports whether the context comes from WithSingleWalk.
func SingleWalk(ctx context.Context) bool { return ctx.Value(singleWalkKey{}) != nil }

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
