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
)

// Forget takes a release out of the list, be it finished or not, and deletes every object that no other release uses.
// It returns the bytes that it freed. For a name that is forgotten already it only deletes, so it finishes what a killed call began.
func (r *Repository) Forget(ctx context.Context, name string) (freed int64, err error) {
	known := false // once the name has been seen, its absence is this command's doing or a like one's
	unlist := func(s *state) error {
		err := s.unlist(name, known)
		known = known || err == nil
		return err
	}
	if err := r.rehearse(ctx, unlist); err != nil {
		return 0, err
	}
	stored, err := r.listObjects(ctx) // before the new epoch begins, so it has no object of that
	if err != nil {
		return 0, err
	}
	r.Progress.begin("reading the other releases", 0)
	used := usage{read: map[repo.Key]bool{}, places: places{}}
	var damage error
	begun := map[string]bool{} // the epochs of this command's attempts
	s, err := r.change(ctx, func(s *state) error {
		if err := unlist(s); err != nil {
			return err
		} else if damage = r.addUsage(ctx, s, &used); errors.Is(damage, repo.ErrDamaged) {
			return nil // the release goes all the same, or two damaged ones could never be forgotten
		} else if damage != nil {
			return damage
		}
		err := r.beginEpoch(ctx, s, func(at repo.Place) bool {
			_, found := slices.BinarySearch(used.places[at.Key], at.Offset)
			return found
		})
		begun[s.Epoch] = err == nil
		return err
	})
	if err != nil {
		return 0, err
	} else if !begun[s.Epoch] {
		return 0, fmt.Errorf("%q is forgotten, but nothing was deleted, since it is not known what another release uses: %w; "+
			"publish that release again with --rehash, or forget it, and then run this again", name, cmp.Or(damage, repo.ErrDamaged))
	}
	kept := s.metaKeys()
	var doomed []string
	for key, o := range stored {
		if of := repo.Key(o.TempOf); of.Valid() && (has(stored, of) || !kept[of] && used.places[of] == nil) ||
			repo.Key(key).Valid() && !kept[repo.Key(key)] && used.places[repo.Key(key)] == nil {
			doomed, freed = append(doomed, key), freed+o.Size
		}
	}
	r.Progress.begin("deleting", 0)
	if err := r.deleteAll(ctx, doomed); err != nil {
		return 0, fmt.Errorf("%q is forgotten, but some of its objects remain; run this again to delete them: %w", name, err)
	}
	return freed, nil
}

// unlist takes a name out of the list. Unless it is known, it must be there, or have been forgotten.
func (s *state) unlist(name string, known bool) error {
	l := &s.list
	if s.Current != nil && s.Current.Name == name {
		return fmt.Errorf("%q is the current release; point the fleet at another first", name)
	} else if s.Rollout != nil && s.Rollout.Release.Name == name {
		return fmt.Errorf("%q is being rolled out; end the roll-out first, with 'mete release URL NAME'", name)
	}
	listed, err := l.Find(name)
	if err == nil {
		if l.Forgotten == nil {
			l.Forgotten = map[string]string{}
		}
		l.Forgotten[name] = listed.Content
	} else if _, forgotten := l.Forgotten[name]; !forgotten && !known && !slices.ContainsFunc(l.Unfinished, named(name)) {
		return err
	}
	l.Releases, l.Unfinished = slices.DeleteFunc(l.Releases, named(name)), slices.DeleteFunc(l.Unfinished, named(name))
	return nil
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

// beginEpoch gives a state a new epoch, and one catalog that names only the places to keep.
func (r *Repository) beginEpoch(ctx context.Context, s *state, keep func(repo.Place) bool) error {
	objects, err := r.readCatalogs(ctx, s)
	if err != nil {
		return err
	}
	for i, o := range objects {
		objects[i].members = slices.DeleteFunc(o.members, func(m member) bool { return !keep(repo.Place{Key: o.key, Offset: m.offset}) })
	}
	catalog := encodeCatalog(slices.DeleteFunc(objects, func(o object) bool { return len(o.members) == 0 }))
	if s.Epoch, s.list.Catalogs = repo.NewEpoch(), nil; len(catalog) == 0 {
		return nil
	}
	s.list.Catalogs = []repo.Key{repo.MetaKey(repo.CatalogKind, s.Epoch, catalog)}
	return r.writeMeta(ctx, s.list.Catalogs[0], catalog)
}

func (r *Repository) deleteAll(ctx context.Context, keys []string) error {
	slices.Sort(keys)
	deletions, working := errgroup.WithContext(ctx)
	deletions.SetLimit(atOnce)
	for _, key := range keys {
		if working.Err() == nil {
			deletions.Go(func() error { return r.retry(working, func() error { return r.Store.Delete(working, key) }) })
		}
	}
	return cmp.Or(deletions.Wait(), ctx.Err())
}
