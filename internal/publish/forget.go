package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// Forget takes a release out of the list, be it finished or not, and deletes every object that no other release uses. It returns the
// bytes that it freed. To delete needs no name, so it finishes what a killed call began, even if it then reports a name that it does not know.
func (r *Repository) Forget(ctx context.Context, name string) (freed int64, err error) {
	ctx = r.warning(ctx)
	f := &forget{Repository: r, name: name, used: usage{read: map[repo.Key]bool{}, places: places{}}, begun: map[string]bool{}}
	s, err := r.rehearse(ctx, f.unlist)
	if err != nil {
		return 0, err
	}
	stored, err := r.listChecked(ctx, s) // before the new epoch begins, so it has no object of that
	if err != nil {
		return 0, err
	}
	r.Progress.begin("reading the other releases", 0)
	if f.unknown != nil && f.addUsage(ctx, s, &f.used) == nil {
		if unused, _ := f.unused(s, stored); len(unused) == 0 {
			return 0, f.unknown
		}
	}
	if err := withRoom(func() (err error) { s, err = f.newEpoch(ctx); return err }, f.waysToMakeRoom(ctx, stored)...); err != nil {
		return 0, err
	} else if f.damage != nil && f.unknown != nil {
		return 0, f.unknown
	} else if f.damage != nil {
		return 0, fmt.Errorf("%q is forgotten, but nothing was deleted, since it is not known what another release uses: %w; "+
			"publish that release again with --rehash, or forget it, and then run this again", name, f.damage)
	}
	doomed, freed := f.unused(s, stored)
	err = r.deleteSurely(ctx, doomed)
	if f.restoreRoom(ctx, s, stored); err != nil && f.unknown == nil {
		return 0, fmt.Errorf("%q is forgotten, but some of its objects remain; run this again to delete them: %w", name, err)
	} else if f.unknown != nil && freed > 0 && err == nil {
		r.Log.Info("deleted objects that no release uses", "bytes", freed)
	} else if f.unknown == nil {
		r.confirm(ctx, s)
	}
	return freed, f.unknown
}

// A forget is one call of Forget.
type forget struct {
	*Repository
	name    string
	unknown error // says that the repository has never had the name
	damage  error // says that an index cannot be read, so that no epoch was begun
	used    usage
	begun   map[string]bool // the epochs of its attempts
	// catalog has the objects of the catalogs that the new epoch replaces. cramped says that the disk has no room for a new one until objects have been deleted.
	catalog []object
	cramped bool
	// replaced has the keys of those catalogs, and written has those of the catalogs that its attempts made.
	replaced, written []repo.Key
}

// unused returns the objects and temporary files of a listing that a state does not lead to, and their size. f.used must have its releases.
func (f *forget) unused(s *state, stored map[string]storage.Object) (keys []string, bytes int64) {
	kept := s.metaKeys()
	for key, o := range stored {
		if of := repo.Key(o.TempOf); of.Valid() && (has(stored, of) || !kept[of] && f.used.places[of] == nil) ||
			repo.Key(key).Valid() && !kept[repo.Key(key)] && f.used.places[repo.Key(key)] == nil {
			keys, bytes = append(keys, key), bytes+o.Size
		}
	}
	return keys, bytes
}

// newEpoch takes the name out of the list. Unless there is damage, it returns a state that it has read since,
// whose epoch began after the listing, and all of whose releases are in f.used.
func (f *forget) newEpoch(ctx context.Context) (*state, error) {
	if err := f.probe(ctx); err != nil {
		return nil, err
	}
	for {
		var ended string // the epoch
		s, err := f.change(ctx, func(s *state) error { ended = s.Epoch; return f.edit(ctx, s) })
		if err != nil || f.damage != nil || f.begun[s.Epoch] {
			return s, err
		}
		// The store has acknowledged the write, and shows another command's. That must bear the write out.
		if s.Epoch != ended && !s.has(f.name) && f.addUsage(ctx, s, &f.used) == nil {
			return s, nil
		}
	}
}

func (f *forget) edit(ctx context.Context, s *state) error {
	if err := f.unlist(s); err != nil {
		return err
	} else if f.damage = f.addUsage(ctx, s, &f.used); errors.Is(f.damage, repo.ErrDamaged) {
		return nil // the release goes all the same, or two damaged ones could never be forgotten
	} else if f.damage != nil {
		return f.damage
	}
	if err := f.holdCatalogs(ctx, s); err != nil {
		return err
	}
	s.beginEpoch()
	if f.begun[s.Epoch] = true; f.cramped {
		return nil
	}
	err := f.addCatalog(ctx, s, f.inUse())
	f.written = append(f.written, s.list.Catalogs...)
	return err
}

// holdCatalogs reads a state's catalogs, unless it has read those already. They may since have been deleted for room.
func (f *forget) holdCatalogs(ctx context.Context, s *state) error {
	if slices.Equal(f.replaced, s.list.Catalogs) {
		return nil
	}
	objects, err := f.readCatalogs(ctx, s)
	if err == nil {
		f.catalog, f.replaced = objects, s.list.Catalogs
	}
	return err
}

// inUse returns the catalog of the new epoch.
func (f *forget) inUse() []object {
	return only(f.catalog, func(at repo.Place) bool {
		_, found := slices.BinarySearch(f.used.places[at.Key], at.Offset)
		return found
	})
}

// unlist takes the name out of a state's list, and records it as forgotten.
func (f *forget) unlist(s *state) error {
	l, name := &s.list, f.name
	if s.Current != nil && s.Current.Name == name {
		return fmt.Errorf("%q is the current release; point the fleet at another first", name)
	} else if s.Rollout != nil && s.Rollout.Release.Name == name {
		return fmt.Errorf("%q is being rolled out; end the roll-out first, with 'mete release URL NAME'", name)
	}
	var listed repo.Release
	if listed, f.unknown = l.Find(name); !s.knows(name) {
		return nil
	} else if l.Forgotten == nil {
		l.Forgotten = map[string]string{}
	}
	f.unknown, l.Forgotten[name] = nil, cmp.Or(listed.Content, l.Forgotten[name])
	l.Releases, l.Unfinished = slices.DeleteFunc(l.Releases, named(name)), slices.DeleteFunc(l.Unfinished, named(name))
	return nil
}

// has reports whether a name is listed or unfinished.
func (s *state) has(name string) bool {
	return slices.ContainsFunc(s.list.Releases, named(name)) || slices.ContainsFunc(s.list.Unfinished, named(name))
}

// knows reports whether a state has a name, or has forgotten it.
func (s *state) knows(name string) bool {
	_, forgotten := s.list.Forgotten[name]
	return forgotten || s.has(name)
}

// metaKeys returns the objects in meta/ that a state names.
func (s *state) metaKeys() map[repo.Key]bool {
	keys := map[repo.Key]bool{s.List: true}
	for _, key := range s.list.Catalogs {
		keys[key] = true
	}
	for _, release := range slices.Concat(s.list.Releases, s.list.Unfinished) {
		keys[release.Seal], keys[release.Index] = true, true
	}
	return keys
}

// A usage has the places of the files of some releases. It may have more than are now in use, which only keeps objects for longer.
type usage struct {
	read   map[repo.Key]bool // the indexes
	places places            // with each object's offsets in order, and distinct
}

// addUsage reads the indexes of a state's releases, but for those that an earlier call has read.
func (r *Repository) addUsage(ctx context.Context, s *state, u *usage) error {
	const indexesAtOnce = 4 // each may have a million lines
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(indexesAtOnce)
	unread := slices.DeleteFunc(slices.Concat(s.list.Releases, s.list.Unfinished), func(release repo.Release) bool { return u.read[release.Index] })
	for _, release := range unread {
		reads.Go(func() error {
			found, err := r.readIndex(ctx, s, release)
			if errors.Is(err, repo.ErrDamaged) {
				return fmt.Errorf("%q: %w", release.Name, err)
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for key, offsets := range found {
				offsets = append(offsets, u.places[key]...)
				slices.Sort(offsets)
				u.places[key] = slices.Clone(slices.Compact(offsets))
			}
			u.read[release.Index] = true
			return nil
		})
	}
	return reads.Wait()
}

// beginEpoch gives a state a new epoch, and no catalog.
func (s *state) beginEpoch() { s.Epoch, s.list.Catalogs = repo.NewEpoch(), nil }

// deleteSurely deletes objects until a listing shows none of them.
func (r *Repository) deleteSurely(ctx context.Context, keys []string) error {
	for failures := 0; len(keys) > 0; failures++ {
		if failures == tries {
			return fmt.Errorf("the store still lists %s, which it said it had deleted", keys[0])
		} else if failures > 0 && pause(ctx, failures) != nil {
			return ctx.Err()
		}
		r.Progress.begin("deleting", 0)
		if err := r.deleteAll(ctx, keys); err != nil {
			return err
		}
		stored, err := r.listObjects(ctx)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key string) bool { _, listed := stored[key]; return !listed })
	}
	return nil
}

// deleteAll goes on past an object that cannot be deleted, such as one that is locked, and returns the first error.
func (r *Repository) deleteAll(ctx context.Context, keys []string) error {
	slices.Sort(keys)
	var deletions errgroup.Group
	deletions.SetLimit(atOnce)
	for _, key := range keys {
		if ctx.Err() == nil {
			deletions.Go(func() error { return r.Store.Delete(ctx, key) })
		}
	}
	return cmp.Or(deletions.Wait(), ctx.Err())
}
