package publish

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/digest"
	"mete/internal/repo"
)

// A catalog says which bytes some objects hold, so that a publisher can tell what the repository lacks without reading every release's
// index. Each publish adds one for its new objects, and a forget joins them all into one that has only what is still in use.
// A lost catalog costs only uploads. An object that a catalog names may not have been uploaded.
//
// It is a series of objects. The numbers are uvarints:
//
//	length of the key, key, payload, count of members
//	for each member: offset, size, and the 32 bytes of its BLAKE3

// An object is a file, or a bundle of small ones.
type object struct {
	key repo.Key
	// payload is the size of all its members when it was made. Later some may be missing from members, as no release has them any more.
	payload int64
	members []member
}

// A member is the bytes of one file.
type member struct {
	offset, size int64
	sum          digest.Sum
}

// mostCatalogs is how many catalogs a publish leaves as they are. It joins any more into its own.
const mostCatalogs = 32

func encodeCatalog(objects []object) (b []byte) {
	for _, o := range objects {
		b = append(binary.AppendUvarint(b, uint64(len(o.key))), o.key...)
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(o.payload)), uint64(len(o.members)))
		for _, m := range o.members {
			b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.offset)), uint64(m.size)), m.sum[:]...)
		}
	}
	return b
}

func parseCatalog(key repo.Key, b []byte) (objects []object, err error) {
	sound := true
	number := func(most int64) int64 {
		n, width := binary.Uvarint(b)
		if sound = sound && width > 0 && n <= uint64(max(most, 0)); !sound {
			return 0
		}
		b = b[width:]
		return int64(n)
	}
	take := func(n int64) (taken []byte) {
		if sound = sound && n <= int64(len(b)); sound {
			taken, b = b[:n], b[n:]
		}
		return taken
	}
	for sound && len(b) > 0 {
		o := object{key: repo.Key(take(number(int64(len(b)))))}
		if sound = sound && o.key.Valid(); !sound {
			break
		}
		size := o.key.Size()
		o.payload = number(size)
		o.members = make([]member, number(int64(len(b)/len(digest.Sum{}))))
		for i := range o.members {
			m := &o.members[i]
			m.offset = number(size)
			m.size = number(size - m.offset)
			copy(m.sum[:], take(int64(len(m.sum))))
		}
		objects = append(objects, o)
	}
	if !sound {
		return nil, fmt.Errorf("%w: %s cannot be read", repo.ErrDamaged, key)
	}
	return objects, nil
}

// readCatalogs returns the objects of all a state's catalogs, each once. It passes over a catalog that is damaged.
func (r *Repository) readCatalogs(ctx context.Context, s *state) (objects []object, err error) {
	parsed := make([][]object, len(s.list.Catalogs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for i, key := range s.list.Catalogs {
		reads.Go(func() error {
			b, err := r.readMeta(ctx, s, key)
			if err == nil {
				parsed[i], err = parseCatalog(key, b)
			}
			if !errors.Is(err, repo.ErrDamaged) {
				return err
			}
			r.Log.Warn("a catalog is lost, so some files that the repository has may be uploaded again", "err", err)
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return distinct(parsed...), nil
}

// only returns the objects that have any place to keep, each with just those members.
func only(objects []object, keep func(repo.Place) bool) (kept []object) {
	for _, o := range objects {
		if o.members = slices.DeleteFunc(slices.Clone(o.members), func(m member) bool { return !keep(repo.Place{Key: o.key, Offset: m.offset}) }); len(o.members) > 0 {
			kept = append(kept, o)
		}
	}
	return kept
}

// addCatalog writes a catalog of some objects, if there are any, and has a state name it before its others.
func (r *Repository) addCatalog(ctx context.Context, s *state, objects []object) error {
	if len(objects) == 0 {
		return nil
	}
	catalog := encodeCatalog(objects)
	key := repo.MetaKey(repo.CatalogKind, s.Epoch, catalog)
	if !slices.Contains(s.list.Catalogs, key) {
		s.list.Catalogs = slices.Insert(s.list.Catalogs, 0, key)
	}
	return r.writeMeta(ctx, key, catalog)
}

// distinct joins catalogs. Two have the same object if a publish was run twice.
func distinct(catalogs ...[]object) (objects []object) {
	seen := map[repo.Key]bool{}
	for _, catalog := range catalogs {
		for _, o := range catalog {
			if !seen[o.key] {
				seen[o.key], objects = true, append(objects, o)
			}
		}
	}
	return objects
}
