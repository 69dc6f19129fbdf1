package publish

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/source/backend"
)

// shunDamage reads back the objects that have any of a tree's files, and takes what is damaged out of the catalogs.
// It begins a new epoch in any case, so that what is then uploaded, the seal too, has no key that a damaged object holds.
// It deletes nothing, since the rest of a damaged bundle may be the only copy of other files.
func (r *Repository) shunDamage(ctx context.Context, t *tree) error {
	var catalog []object
	for err := errOvertaken; err != nil; {
		s, failure := r.load(ctx)
		if failure != nil || s.checkName(t.release) != nil {
			return failure // the plan refuses the name
		} else if catalog, err = r.readCatalogs(ctx, s); err != nil && err != errOvertaken {
			return err
		}
	}
	wanted, total := make(map[digest.Sum]bool, len(t.Sums)), int64(0)
	for _, sum := range t.Sums {
		wanted[sum] = true
	}
	catalog = slices.DeleteFunc(catalog, func(o object) bool {
		return !slices.ContainsFunc(o.members, func(m member) bool { return wanted[m.sum] })
	})
	for _, o := range catalog {
		total += o.key.Size()
	}
	step := r.Progress.begin("reading back", total)
	var damaged sync.Map // of repo.Place
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for _, o := range catalog {
		reads.Go(func() error {
			defer step.Done.Add(o.key.Size())
			return r.retry(reading, func() error {
				wrong, err := r.readBack(reading, o)
				for _, m := range wrong {
					damaged.Store(repo.Place{Key: o.key, Offset: m.offset}, true)
				}
				if len(wrong) > 0 {
					r.Log.Warn("an object is damaged; this release will not use the damage, but others may need the same repair", "object", o.key, "files", len(wrong))
				}
				return err
			})
		})
	}
	if err := cmp.Or(reads.Wait(), t.stoodStill()); err != nil {
		return err
	}
	_, err := r.change(ctx, func(s *state) error {
		return r.beginEpoch(ctx, s, func(at repo.Place) bool { _, found := damaged.Load(at); return !found })
	})
	return err
}

// readBack returns the members of an object that do not have their bytes. A plan passes over an object that is absent, so that has none.
func (r *Repository) readBack(ctx context.Context, o object) (wrong []member, err error) {
	body, err := r.Store.Open(ctx, string(o.key))
	if errors.Is(err, storage.ErrAbsent) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	members := slices.SortedFunc(slices.Values(o.members), func(a, b member) int { return cmp.Compare(a.offset, b.offset) })
	from, at, h, buf := bufio.NewReaderSize(body, 1<<16), int64(0), digest.NewHash(), make([]byte, 1<<18)
	for i, m := range members {
		var n int64
		h.Reset()
		if _, err = from.Discard(int(m.offset - at)); err == nil {
			n, err = io.CopyBuffer(h, io.LimitReader(from, m.size), buf)
		}
		switch at = m.offset + m.size; {
		case err == io.EOF || err == nil && n < m.size || disk.Damaged(err):
			return append(wrong, members[i:]...), nil
		case err != nil:
			return nil, cmp.Or(ctx.Err(), backend.Mark(err, storage.ErrTransient))
		case digest.Sum(h.Sum(nil)) != m.sum:
			wrong = append(wrong, m)
		}
	}
	return wrong, nil
}
