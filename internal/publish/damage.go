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
)

// shunDamage reads back the objects that have any of a tree's files, and takes what is damaged out of the catalogs.
// It begins a new epoch in any case, so that what is then uploaded, the seal too, has no key that a damaged object holds.
// It deletes nothing, since the rest of a damaged bundle may be the only copy of other files.
func (r *Repository) shunDamage(ctx context.Context, t *tree, s *state) error {
	var catalog []object
	if _, err := r.listChecked(ctx, s); err != nil {
		return err
	}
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
			wrong, err := r.damageOf(reading, o)
			for _, m := range wrong {
				damaged.Store(repo.Place{Key: o.key, Offset: m.offset}, true)
			}
			return err
		})
	}
	if err := cmp.Or(reads.Wait(), t.stoodStill()); err != nil {
		return err
	}
	_, err := r.change(ctx, func(s *state) error {
		objects, err := r.readCatalogs(ctx, s)
		if err != nil {
			return err
		}
		s.beginEpoch()
		return r.addCatalog(ctx, s, only(objects, func(at repo.Place) bool { _, found := damaged.Load(at); return !found }))
	})
	return err
}

// damageOf returns the members of an object that it could not read back and find right. It need not know why, since to upload them again is always safe.
func (r *Repository) damageOf(ctx context.Context, o object) (wrong []member, err error) {
	err = r.readOrCondemn(ctx, o.key, fewTries, func() (err error) {
		wrong, err = r.readBack(ctx, o)
		return err
	})
	switch {
	case errors.Is(err, repo.ErrDamaged):
		r.Log.Warn("an object cannot be read; this release will not use it, but others may need the same repair", "err", err)
		return o.members, nil
	case len(wrong) > 0:
		r.Log.Warn("an object is missing or damaged; this release will not use the damage, but others may need the same repair", "object", o.key, "files", len(wrong))
	}
	return wrong, err
}

// readBack makes one attempt to read an object, and returns the members that do not have their bytes.
func (r *Repository) readBack(ctx context.Context, o object) (wrong []member, err error) {
	body, err := r.Store.Open(ctx, string(o.key))
	if errors.Is(err, storage.ErrAbsent) {
		return o.members, nil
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
			return nil, err
		case digest.Sum(h.Sum(nil)) != m.sum:
			wrong = append(wrong, m)
		}
	}
	return wrong, nil
}
