// Package objects holds what object stores have in common: flat keys that stand for a tree, folder markers, and listings in pages.
package objects

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// A Key is an item of a store's listing.
type Key struct {
	Name     string // below the prefix
	Size     int64
	ETag     string // or whatever else the store calls a version
	Modified int64
	Hashed   bool             // it has a SHA-256 of the whole, which only HEAD gives
	Checksum dataset.Checksum // if the listing gives one
}

// Tree turns usable keys into a dataset.Tree. describe is called for those that mark no folder.
func Tree(keys []Key, describe func(Key) dataset.File) ([]dataset.File, error) {
	var tree backend.TreeBuilder
	for _, k := range keys {
		f := dataset.File{Name: strings.TrimSuffix(k.Name, "/"), Mode: fs.ModeDir}
		if !k.isFolder() {
			f = describe(k)
		} else if k.Name == "" {
			continue // the marker of the tree's own folder
		}
		if err := tree.Add(f); err != nil {
			return nil, err
		}
	}
	if len(tree.Added()) == 0 {
		return nil, fmt.Errorf("%w: no key has this prefix; check the URL", backend.ErrNotFound)
	}
	return tree.Finish()
}

// Paginate cuts a listing into pages. One that is not in order has no ranges, and stays whole.
func Paginate(keys []Key) (pages []backend.Page) {
	ordered := slices.IsSortedFunc(keys, func(a, b Key) int { return strings.Compare(a.Name, b.Name) })
	after := ""
	for ordered && len(keys) > backend.PageKeys {
		last := keys[backend.PageKeys-1].Name
		pages = append(pages, backend.Page{Kind: backend.KeysPage, Name: after, Last: last, Entries: backend.PageKeys, Sum: SumOfKeys(keys[:backend.PageKeys])})
		after, keys = last, keys[backend.PageKeys:]
	}
	return append(pages, backend.Page{Kind: backend.KeysPage, Name: after, Entries: len(keys), Sum: SumOfKeys(keys)})
}

// SumOfKeys does not depend on their order.
func SumOfKeys(keys []Key) dataset.Hash {
	h := sha256.New()
	for _, k := range slices.SortedFunc(slices.Values(keys), func(a, b Key) int { return strings.Compare(a.Name, b.Name) }) {
		fmt.Fprintf(h, "%q %d %q %d %t\n", k.Name, k.Size, k.ETag, k.Modified, k.Hashed)
	}
	return dataset.Hash(h.Sum(nil))
}

// A RangeLister returns the keys after one name and up to another, and the name that follows them.
// "" is no bound. retry says that this is not a listing's first request.
type RangeLister func(ctx context.Context, after, last string, retry bool) (keys []Key, next string, err error)

// ListAll lists the whole prefix: the last listing's pages side by side, if there was one.
func ListAll(ctx context.Context, listRange RangeLister, pages []backend.Page, retry bool) (keys []Key, err error) {
	if len(pages) > 1 {
		parts, next := make([][]Key, len(pages)), make([]string, len(pages))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(backend.Concurrency)
		for i, p := range pages {
			group.Go(func() (err error) {
				parts[i], next[i], err = listRange(ctx, p.Name, p.Last, true)
				return err
			})
		}
		if err := group.Wait(); err != nil || joined(parts, next) {
			return slices.Concat(parts...), err
		}
	}
	keys, _, err = listRange(ctx, "", "", retry)
	return keys, err
}

// joined reports whether each part was followed by the key that the later ones begin with.
// A store that skipped keys when told where to start would otherwise leave files out.
func joined(parts [][]Key, next []string) bool {
	following := ""
	for i, part := range slices.Backward(parts) {
		if next[i] != following {
			return false
		}
		if len(part) > 0 {
			following = part[0].Name
		}
	}
	return true
}
