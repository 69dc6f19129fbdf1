package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A key is an item of S3's listing.
type key struct {
	name     string // below the prefix
	size     int64
	etag     string
	modified int64
	hashed   bool // it has a SHA-256 of the whole, which only HEAD gives
}

// listTree lists the prefix twice, and asks about objects in between. Only if the
// two agree did it stand still. With nothing to ask, the last listing counts as one.
func (s *Bucket) listTree(ctx context.Context) (backend.Listing, error) {
	keys, err := s.listKeys(ctx, false)
	if backend.Denied(err) {
		return backend.Listing{}, backend.Mark(err, backend.ErrNoListing)
	} else if err != nil {
		return backend.Listing{}, err
	}
	usable, gaps, err := s.usableKeys(keys)
	if err != nil {
		return backend.Listing{}, err
	}
	if err := s.checkSpelling(ctx, usable); err != nil {
		return backend.Listing{}, err
	}
	files, err := s.filesOf(usable)
	if err != nil {
		return backend.Listing{}, err
	}
	if err := s.outlastNewest(ctx, keys); err != nil {
		return backend.Listing{}, err
	}
	listed, pages, entries := slices.Clone(files), paginate(keys), s.worthAsking(keys)
	head := func(ctx context.Context, f dataset.File) (dataset.File, error) {
		served, err := s.head(ctx, dataset.File{Name: f.Name})
		if err == nil && (rest.StrongETag(f.Version) && served.Version != f.Version || served.Size != f.Size) {
			err = backend.Stale(f.Name, fmt.Sprintf("version %s, of %d bytes", f.Version, f.Size), fmt.Sprintf("version %s, of %d bytes", served.Version, served.Size))
		}
		return served, err
	}
	asked, err := s.memory.Describe(ctx, files, entries, head, func(f dataset.File) bool {
		was, _ := dataset.Find(listed, f.Name)
		return f.Same(was)
	})
	if err != nil {
		return backend.Listing{}, backend.Against(backend.SumOf(pages), err)
	}
	if same := s.memory.Swap(pages); asked || !same {
		again, err := s.listKeys(ctx, true)
		if err != nil {
			return backend.Listing{}, err
		}
		if !s.memory.Swap(paginate(again)) {
			return backend.Listing{}, backend.ErrUnsteady
		}
	}
	l := backend.Listing{Files: files, Pages: pages, HasSeal: s.sealListed.Load(), Gaps: append(gaps, "S3 lists no modes and no symbolic links, so the copy has none"+backend.SealAdvice)}
	for _, f := range files {
		if _, described := entries[f.Name]; described {
			l.Heads += backend.HeadsFor(f)
		}
	}
	return l, nil
}

// checkSpelling asks for each key that has U+FFFD in it. A store that will not encode keys lists that
// for a character which XML cannot carry. No read would show it of an empty file, or of a folder.
func (s *Bucket) checkSpelling(ctx context.Context, keys []key) error {
	var doubted []dataset.File
	for _, k := range keys {
		if strings.Contains(k.name, "\uFFFD") {
			doubted = append(doubted, dataset.File{Name: k.name})
		}
	}
	return backend.StatEach(ctx, doubted, func(dataset.File) bool { return true }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		_, err := s.head(ctx, f)
		if backend.Absent(err) {
			err = fmt.Errorf("%w: it lists %+.300q but has no such key, as when a name has a control character that it cannot list; rename it", backend.ErrUnsupported, f.Name)
		}
		return f, err
	})
}

func (s *Bucket) filesOf(keys []key) ([]dataset.File, error) {
	var tree backend.TreeBuilder
	s.sharedETags.Store(new(sharedETags(keys)))
	for _, k := range keys {
		f := dataset.File{Name: k.name, Size: k.size, Version: k.etag}
		if s.hasPlaceholder(f) {
			f = rest.WithTime(f, time.Unix(k.modified, 0))
		}
		f.Object, f.Checksum = s.object(f), presumedSum(f)
		f = rest.NoteTime(f, time.Unix(k.modified, 0))
		if f.Size == 0 && k.name == "" {
			continue // the marker of the tree's own folder
		}
		if k.isFolder() {
			f = dataset.File{Name: strings.TrimSuffix(k.name, "/"), Mode: fs.ModeDir}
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

// sharedETags returns the ETags of more than one size, which therefore say nothing about the bytes. Empty keys, such as folders, do not count.
func sharedETags(keys []key) map[string]bool {
	sizes, shared := map[string]int64{}, map[string]bool{}
	for _, k := range keys {
		if size := sizes[k.etag]; size == 0 {
			sizes[k.etag] = k.size
		} else if k.size != size && k.size > 0 && rest.StrongETag(k.etag) {
			shared[k.etag] = true
		}
	}
	return shared
}

// hasPlaceholder reports whether the ETag that is f's Version says nothing about its bytes.
func (s *Bucket) hasPlaceholder(f dataset.File) bool {
	shared := s.sharedETags.Load()
	return rest.IsPlaceholder(f.Version, f.Size) || f.Size > 0 && shared != nil && (*shared)[f.Version]
}

// outlastNewest waits until no object that is versioned by its time can be written again under the same one.
func (s *Bucket) outlastNewest(ctx context.Context, keys []key) error {
	now := time.Now().Add(s.clock.Ahead()).Unix()
	if slices.ContainsFunc(keys, func(k key) bool {
		return (k.modified == now || k.modified == now+1) && s.hasPlaceholder(dataset.File{Size: k.size, Version: k.etag})
	}) {
		return backoff.Sleep(ctx, 2*time.Second)
	}
	return nil
}

// worthAsking returns the hash of each key that is to get a HEAD. All peers choose the same.
func (s *Bucket) worthAsking(keys []key) map[string]dataset.Hash {
	bySize := slices.SortedFunc(slices.Values(keys), func(a, b key) int {
		return cmp.Or(cmp.Compare(b.size, a.size), strings.Compare(a.name, b.name))
	})
	chosen, hashed := map[string]dataset.Hash{}, 0
	for _, k := range bySize {
		if k.hashed {
			hashed++
		}
		_, parts := rest.ETagSum(k.etag)
		if k.hashed && !s.options.NoLiars && hashed <= backend.MaxOptionalHeads || !rest.StrongETag(k.etag) || k.size > smallObject || parts > 1 {
			chosen[k.name] = backend.SumOf(k)
		}
	}
	return chosen
}

// paginate cuts a listing into pages. One that is not in order has no ranges, and stays whole.
func paginate(keys []key) (pages []backend.Page) {
	ordered := slices.IsSortedFunc(keys, func(a, b key) int { return strings.Compare(a.name, b.name) })
	after := ""
	for ordered && len(keys) > backend.PageKeys {
		last := keys[backend.PageKeys-1].name
		pages = append(pages, backend.Page{Kind: backend.KeysPage, Name: after, Last: last, Entries: backend.PageKeys, Sum: sumOfKeys(keys[:backend.PageKeys])})
		after, keys = last, keys[backend.PageKeys:]
	}
	return append(pages, backend.Page{Kind: backend.KeysPage, Name: after, Entries: len(keys), Sum: sumOfKeys(keys)})
}

// sumOfKeys does not depend on their order.
func sumOfKeys(keys []key) dataset.Hash {
	h := sha256.New()
	for _, k := range slices.SortedFunc(slices.Values(keys), func(a, b key) int { return strings.Compare(a.name, b.name) }) {
		fmt.Fprintf(h, "%q %d %q %d %t\n", k.name, k.size, k.etag, k.modified, k.hashed)
	}
	return dataset.Hash(h.Sum(nil))
}

// listKeys lists the whole prefix: the last listing's pages side by side, if there was one.
func (s *Bucket) listKeys(ctx context.Context, retry bool) (keys []key, err error) {
	s.sealListed.Store(false)
	if pages := s.memory.Last(); len(pages) > 1 {
		parts, next := make([][]key, len(pages)), make([]string, len(pages))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(backend.Concurrency)
		for i, p := range pages {
			group.Go(func() (err error) {
				parts[i], next[i], err = s.listRange(ctx, p.Name, p.Last, true)
				return err
			})
		}
		if err := group.Wait(); err != nil || joined(parts, next) {
			return slices.Concat(parts...), err
		}
	}
	keys, _, err = s.listRange(ctx, "", "", retry)
	return keys, err
}

// joined reports whether each part was followed by the key that the later ones begin with.
// A store that skipped keys when told where to start would otherwise leave files out.
func joined(parts [][]key, next []string) bool {
	following := ""
	for i, part := range slices.Backward(parts) {
		if next[i] != following {
			return false
		}
		if len(part) > 0 {
			following = part[0].name
		}
	}
	return true
}
