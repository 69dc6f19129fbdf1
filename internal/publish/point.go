package publish

import (
	"context"
	"fmt"

	"mete/internal/repo"
)

// Point makes a listed release the current one, and ends any roll-out. With a glob it starts a roll-out to the nodes that match instead.
func (r *Repository) Point(ctx context.Context, name, glob string) (release repo.Release, err error) {
	ctx = r.warning(ctx)
	edit := func(s *state) (err error) {
		release, err = s.list.Find(name)
		switch {
		case err != nil:
			return err
		case glob == "":
			r.move(s, &release, nil)
		case s.Current != nil && s.Current.Name == name:
			return fmt.Errorf("%q is the current release, so every node has it; to call off a roll-out, leave out --to", name)
		default:
			r.move(s, s.Current, &repo.Rollout{Release: release, To: glob})
		}
		return nil
	}
	s, err := r.rehearse(ctx, edit)
	if err != nil {
		return release, err
	}
	restore := func() {}
	err = withRoom(func() (err error) {
		if err = r.probe(ctx); err == nil {
			_, err = r.change(ctx, edit)
		}
		return err
	}, func() {
		_ = r.Store.Delete(ctx, reserveName)
		restore = func() { _ = r.keepReserve(ctx, s, nil) } // before whatever has filled the disk takes that room too
	})
	restore()
	return release, err
}

// rehearse tries an edit on a copy of the state, and returns that copy. So a command that is refused writes nothing.
func (r *Repository) rehearse(ctx context.Context, edit func(*state) error) (*state, error) {
	s, err := r.load(ctx)
	if err != nil {
		return nil, err
	} else if s.readOnly != nil {
		return nil, s.readOnly
	}
	return s, edit(s)
}

// move sets what the pointer names.
func (r *Repository) move(s *state, current *repo.Release, rollout *repo.Rollout) {
	s.Current, s.Rollout, s.Ordered = current, rollout, 0
	r.raiseSerial(s)
}

// raiseSerial goes by the clock too, so that a repository that is made anew, or restored from a backup, outranks the old one.
func (r *Repository) raiseSerial(s *state) { s.Serial = max(s.Serial+1, r.Now().UnixMilli()) }
