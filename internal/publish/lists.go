package publish

// This file puts a repository's lists in order, so that a pointer which was put back from a copy loses no later release.
//
// A command writes its list before the pointer, with the next number. So a list that is one ahead of the pointer's may be that of a command which
// is running or was killed, and has no release that the pointer's lacks. A list that is further ahead shows that the pointer has gone back.
// So a command ends by writing its list once more, which puts that two ahead of any list that lacks its effect.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// number returns that of the state's list.
func (s *state) number() int64 {
	number, _ := s.List.ListNumber()
	return number
}

// hasSpent reports whether a key is that of a list which neither this state nor any later one can name.
func (s *state) hasSpent(key repo.Key) bool {
	number, isList := key.ListNumber()
	return isList && key != s.List && s.number() > 0 && number <= s.number()
}

// spentLists returns the spent lists of a listing, from some number on. Killed commands leave them.
func (s *state) spentLists(stored map[string]storage.Object, from int64) (keys []string) {
	for key := range stored {
		if number, _ := repo.Key(key).ListNumber(); number >= max(from, 1) && s.hasSpent(repo.Key(key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// confirm gives the list the next number, unless another command has since s. The command has had its effect, so a failure here is only logged.
func (r *Repository) confirm(ctx context.Context, s *state) {
	r.Progress.begin(confirming, 0)
	_, err := r.change(ctx, func(now *state) error {
		if now.List != s.List {
			return errConfirmed
		}
		now.list.Write = "" // which change takes for an edit
		return nil
	})
	if err != nil && err != errConfirmed {
		r.Log.Warn("the change is made, but might be lost unnoticed if a backup from just before it were copied back; run this again to prevent that", "err", err)
	}
}

const confirming = "confirming"

var errConfirmed = errors.New("the repository has a later list already")

// listChecked is listObjects for a command that will change the list. It refuses a repository that has a later list than its pointer leads to.
// s was read before the call.
func (r *Repository) listChecked(ctx context.Context, s *state) (map[string]storage.Object, error) {
	stored, err := r.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	later, err := r.laterList(ctx, s, stored)
	if later != "" { // other commands may have run since s was read
		if s, err = r.load(ctx); err == nil {
			later, err = r.laterList(ctx, s, stored)
		}
	}
	if err != nil || later == "" {
		return stored, err
	}
	return nil, fmt.Errorf("%s is older than the list %s, so nothing was changed; %s. To give up the later releases instead, delete that list",
		repo.PointerName, later, repo.RestoreAdvice)
}

// laterList returns the latest list of a listing that must have come after a state, or "". Between lists
// that have no numbers, one is later if it has a release that the other has never heard of.
func (r *Repository) laterList(ctx context.Context, s *state, stored map[string]storage.Object) (later repo.Key, err error) {
	var unnumbered []repo.Key
	highest := s.number() + 1
	for key := range stored {
		if number, isList := repo.Key(key).ListNumber(); number > highest {
			later, highest = repo.Key(key), number
		} else if isList && number == 0 && s.number() == 0 && repo.Key(key) != s.List {
			unnumbered = append(unnumbered, repo.Key(key))
		}
	}
	for i := 0; i < len(unnumbered) && later == ""; i++ {
		b, _, err := r.Store.Read(ctx, string(unnumbered[i]))
		if err != nil && !errors.Is(err, storage.ErrAbsent) {
			return "", err
		} else if l, err := repo.ParseList(unnumbered[i], b); err == nil && slices.ContainsFunc(l.Releases, func(release repo.Release) bool { return !s.knows(release.Name) }) {
			later = unnumbered[i]
		}
	}
	return later, nil
}
