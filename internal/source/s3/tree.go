package s3

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
)

// listTree lists the prefix twice, and asks about objects in between. Only if the
// two agree did it stand still. With nothing to ask, the last listing counts as one.
func (s *Bucket) listTree(ctx context.Context) (backend.Listing, error) {
	keys, err := s.listKeys(ctx, false)
	if backend.Denied(err) {
		return backend.Listing{}, backend.Mark(err, backend.ErrNoListing)
	} else if err != nil {
		return backend.Listing{}, err
	}
	usable, gaps, err := objects.Usable(keys, s.key, s.options.SkipUnusableKeys)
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
	listed, pages, entries := slices.Clone(files), objects.Paginate(keys), s.worthAsking(keys)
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
		if !s.memory.Swap(objects.Paginate(again)) {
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
func (s *Bucket) checkSpelling(ctx context.Context, keys []objects.Key) error {
	var doubted []dataset.File
	for _, k := range keys {
		if strings.Contains(k.Name, "\uFFFD") {
			doubted = append(doubted, dataset.File{Name: k.Name})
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

func (s *Bucket) filesOf(keys []objects.Key) ([]dataset.File, error) {
	s.sharedETags.Store(new(sharedETags(keys)))
	return objects.Tree(keys, func(k objects.Key) dataset.File {
		f := dataset.File{Name: k.Name, Size: k.Size, Version: k.ETag}
		if s.hasPlaceholder(f) {
			f = rest.WithTime(f, time.Unix(k.Modified, 0))
		}
		f.Object, f.Checksum = s.object(f), presumedSum(f)
		return rest.NoteTime(f, time.Unix(k.Modified, 0))
	})
}

// sharedETags returns the ETags of more than one size, which therefore say nothing about the bytes. Empty keys, such as folders, do not count.
func sharedETags(keys []objects.Key) map[string]bool {
	sizes, shared := map[string]int64{}, map[string]bool{}
	for _, k := range keys {
		if size := sizes[k.ETag]; size == 0 {
			sizes[k.ETag] = k.Size
		} else if k.Size != size && k.Size > 0 && rest.StrongETag(k.ETag) {
			shared[k.ETag] = true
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
func (s *Bucket) outlastNewest(ctx context.Context, keys []objects.Key) error {
	now := time.Now().Add(s.clock.Ahead()).Unix()
	if slices.ContainsFunc(keys, func(k objects.Key) bool {
		return (k.Modified == now || k.Modified == now+1) && s.hasPlaceholder(dataset.File{Size: k.Size, Version: k.ETag})
	}) {
		return backoff.Sleep(ctx, 2*time.Second)
	}
	return nil
}

// worthAsking returns the hash of each key that is to get a HEAD. All peers choose the same.
func (s *Bucket) worthAsking(keys []objects.Key) map[string]dataset.Hash {
	bySize := slices.SortedFunc(slices.Values(keys), func(a, b objects.Key) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), strings.Compare(a.Name, b.Name))
	})
	chosen, hashed := map[string]dataset.Hash{}, 0
	for _, k := range bySize {
		if k.Hashed {
			hashed++
		}
		_, parts := rest.ETagSum(k.ETag)
		if k.Hashed && !s.options.NoLiars && hashed <= backend.MaxOptionalHeads || !rest.StrongETag(k.ETag) || k.Size > smallObject || parts > 1 {
			chosen[k.Name] = backend.SumOf(k)
		}
	}
	return chosen
}

// listKeys lists the whole prefix.
func (s *Bucket) listKeys(ctx context.Context, retry bool) ([]objects.Key, error) {
	s.sealListed.Store(false)
	return objects.ListAll(ctx, s.listRange, s.memory.Last(), retry)
}
