package objects

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/backend"
)

// List lists the prefix twice. Only if the two agree did it stand still. The last call's listing counts as one.
func (b *Bucket) List(ctx context.Context) (l backend.Listing, err error) {
	defer func() { err = b.naming(b.Key, err) }()
	keys, pages, err := b.listKeys(ctx, false)
	if backend.Denied(err) {
		return l, backend.Mark(err, backend.ErrNoListing)
	} else if err != nil {
		return l, err
	}
	usable, gaps, err := Usable(keys, b.Key, b.Options.SkipUnusableKeys)
	if err != nil {
		return l, err
	}
	files, err := Tree(usable, func(k Key) dataset.File { return b.describe(dataset.File{Name: k.Name}, k) })
	if err != nil {
		return l, err
	}
	if !b.memory.Swap(pages) {
		if _, again, err := b.listKeys(ctx, true); err != nil {
			return l, err
		} else if !b.memory.Swap(again) {
			return l, backend.ErrUnsteady
		}
	}
	gaps = append(gaps, "this store lists no modes and no symbolic links, so the copy has none"+backend.SealAdvice)
	return backend.Listing{Files: files, Pages: pages, HasSeal: b.sealListed.Load(), Gaps: gaps}, nil
}

func (b *Bucket) Peek(ctx context.Context, p backend.Page) (dataset.Hash, error) {
	keys, _, err := b.listRange(ctx, p.Name, p.Last, false)
	return SumOfKeys(keys), b.naming(b.Key, err)
}

func (b *Bucket) listKeys(ctx context.Context, retry bool) ([]Key, []backend.Page, error) {
	b.sealListed.Store(false)
	keys, err := ListAll(ctx, b.listRange, b.memory.Last(), retry)
	if b.Seeks {
		return keys, Paginate(keys), err
	}
	return keys, []backend.Page{{Kind: backend.KeysPage, Entries: len(keys), Sum: SumOfKeys(keys)}}, err
}

// ErrStuck is for a store whose listing never ends.
var ErrStuck = fmt.Errorf("%w: it lists the same page of keys again and again; give --seal, or --checksums with --files-from-checksums, which need no listing", backend.ErrUnsupported)

// listRange is a RangeLister. It leaves out the seal.
func (b *Bucket) listRange(ctx context.Context, after, last string, retry bool) (keys []Key, next string, err error) {
	from, token, bytes, seen := "", "", 0, map[string]bool{}
	if after != "" {
		from = b.Key + after
	}
	for len(keys) <= backend.MaxEntries && bytes <= backend.MaxListingBytes && len(seen) < backend.MaxEntries/16 { // a store may send empty pages without end
		var page []Key
		if page, token, err = b.listPage(ctx, from, token, retry || token != ""); err != nil {
			return nil, "", err
		}
		for _, k := range page {
			name, inside := strings.CutPrefix(k.Name, b.Key)
			switch err := k.checkVersioned(); {
			case err != nil || !inside:
				return nil, "", cmp.Or(err, backend.UnsafeName(k.Name))
			case name == seal.TreeName:
				b.sealListed.Store(true)
			case last != "" && name > last:
				return keys, name, nil
			case after == "" || name > after:
				k.Name = name
				keys, bytes = append(keys, k), bytes+len(name)+len(k.ETag)
			}
		}
		if token == "" {
			return keys, "", nil
		} else if seen[token] {
			return nil, "", ErrStuck
		}
		seen[token], bytes = true, bytes+len(token)
	}
	return nil, "", backend.ErrTooLarge
}

func (b *Bucket) listPage(ctx context.Context, from, token string, retry bool) (keys []Key, next string, err error) {
	if !retry {
		return b.Store.List(ctx, b.Key, from, token)
	}
	err = backend.Persist(ctx, func() (err error) {
		keys, next, err = b.Store.List(ctx, b.Key, from, token)
		return err
	})
	return keys, next, err
}
