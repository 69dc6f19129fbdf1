package publish

// This file lets commands work on a disk that is full, or would be with what killed commands have left.

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// reserveName is a file that holds the room which a forget or a rollback needs for its list, its probe and its pointer. Only a folder has one.
const reserveName = "mete-reserve"

// keepReserve makes the reserve, unless a listing shows one that is large enough for a state. It leaves the list room to grow, if the disk has that.
func (r *Repository) keepReserve(ctx context.Context, s *state, stored map[string]storage.Object) error {
	const smallWrites = 16 << 10
	needed := r.headroom() + smallWrites + int64(len(encode(s.list)))
	if _, isFolder := r.Store.(*storage.Folder); !isFolder || stored[reserveName].Size >= needed {
		return nil
	} else if err := r.Store.Delete(ctx, reserveName); err != nil {
		return err
	}
	size := 2 * needed
	return withRoom(func() error {
		return createObject(ctx, func() error { return r.Store.Create(ctx, reserveName, size, rand.Reader) }) // zeros might take no room
	}, func() { size = needed })
}

// headroom returns how many bytes may have to be free before the store takes even an empty object.
func (r *Repository) headroom() int64 {
	if folder, isFolder := r.Store.(*storage.Folder); isFolder {
		return folder.Headroom
	}
	return 0
}

// deleteLeftovers deletes the temporary files of a listing that belong to the reserve, or to an object that spent chooses.
func (r *Repository) deleteLeftovers(ctx context.Context, stored map[string]storage.Object, spent func(of repo.Key) bool) {
	var keys []string
	for key, o := range stored {
		if of := repo.Key(o.TempOf); o.TempOf == reserveName || of.Valid() && spent(of) {
			keys = append(keys, key)
		}
	}
	if err := r.deleteAll(ctx, keys); err != nil && ctx.Err() == nil {
		r.Log.Warn("the parts of some uploads cannot be deleted, and take room until a --forget deletes them", "err", err)
	}
}

// withRoom calls attempt, and calls it again after each way to make room for as long as the disk is full.
func withRoom(attempt func() error, ways ...func()) error {
	err := attempt()
	for i := 0; i < len(ways) && disk.Full(err); i++ {
		ways[i]()
		err = attempt()
	}
	return err
}

// waysToMakeRoom give up what no release needs: first the reserve and all half-written objects, and then the catalogs, which are kept in memory.
func (f *forget) waysToMakeRoom(ctx context.Context, stored map[string]storage.Object) []func() {
	// A deletion that fails only leaves the next attempt less room.
	return []func(){
		func() {
			f.cramped = true
			_ = f.Store.Delete(ctx, reserveName)
			delete(stored, reserveName)
			f.deleteLeftovers(ctx, stored, func(repo.Key) bool { return true })
			if s, err := f.load(ctx); err == nil {
				for _, key := range f.written {
					if !slices.Contains(s.list.Catalogs, key) {
						_ = f.Store.Delete(ctx, string(key))
					}
				}
			}
		},
		func() {
			var catalogs []string
			var size int64
			for key, o := range stored {
				if repo.Key(key).Valid() && strings.HasSuffix(key, repo.CatalogKind) {
					catalogs, size = append(catalogs, key), size+o.Size
				}
			}
			if size < f.headroom() { // they might be lost for nothing
				return
			} else if s, err := f.load(ctx); err == nil && f.holdCatalogs(ctx, s) == nil {
				_ = f.deleteAll(ctx, catalogs)
			}
		},
	}
}

// restoreRoom puts back the catalog and the reserve, once objects have been deleted.
func (f *forget) restoreRoom(ctx context.Context, s *state, stored map[string]storage.Object) {
	if !f.cramped {
		return
	}
	_, err := f.change(ctx, func(now *state) error {
		if !f.begun[now.Epoch] { // the places may no longer be in use
			return errNewEpoch
		}
		return f.addCatalog(ctx, now, f.inUse())
	})
	if err != nil && ctx.Err() == nil {
		f.Log.Warn("the catalog could not be written, so the next release uploads files again that the repository has", "err", err)
	}
	_ = f.keepReserve(ctx, s, stored) // or else the next publish does
}
