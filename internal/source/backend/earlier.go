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

// SumOfPages hashes the names and sums of any number of pages.
func SumOfPages(pages []Page) dataset.Hash {
	h := dataset.NewLineHash()
	for _, p := range pages {
		h.Quoted(p.Name).Hex(string(p.Sum[:])).End()
	}
	return h.Sum()
}
