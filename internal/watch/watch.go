// Package watch notices that a vault has changed, for a few requests a minute.
//
// It keeps the pages of the last listing, and checks one at a time. The signs, which are
// the marker, any manifest and the seal, come first and are checked often. Each agent starts at a place
// and a moment of its own, so a fleet covers the tree far sooner than any one of them.
package watch

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
)

// A Peeker returns the Sum that a page has now, as a source.Source does.
type Peeker interface {
	Peek(ctx context.Context, p source.Page) (dataset.Hash, error)
}

// A Watcher is for one goroutine.
type Watcher struct {
	// Excused, if not nil, reports whether other agents go through the pages for now. The signs are checked all the same.
	Excused func() bool

	source Peeker
	pace   Pace
	pages  []source.Page // the signs, then the listing's; never written in place
	signs  int
	// signsDue is when the signs are next checked.
	signsDue time.Time
	rounds   []*round
}

// A round goes through some pages without end, and rests before each for as long as that is dear.
type round struct {
	from, to  int
	perWeight float64 // nanoseconds
	next      int
	due       time.Time
}

// AskSigns returns the signs with the Sums that they have now. If it fails, it returns those that it has got.
func AskSigns(ctx context.Context, src Peeker, pages []source.Page) (signs []source.Page, err error) {
	for i, p := range pages {
		if p.Sum, err = inTurn(ctx, i, source.Insist, func() (dataset.Hash, error) { return src.Peek(ctx, p) }); err != nil {
			return signs, err
		}
		signs = append(signs, p)
	}
	return signs, nil
}

// Unanswered is the Sum of a sign that the vault keeps failing to answer for. Further failures are no news.
var Unanswered = dataset.Hash{0: 2}

// inTurn asks for the nth sign. A vault that throttles would never answer for one that came right after another, so that is repeated.
func inTurn[T any](ctx context.Context, n int, repeat func(context.Context, func() (T, error)) (T, error), ask func() (T, error)) (T, error) {
	if n == 0 {
		return ask()
	}
	return repeat(ctx, ask)
}

// New watches some signs, and the pages of a listing, which may be none.
func New(src Peeker, pace Pace, signs, pages []source.Page, now time.Time) *Watcher {
	w := &Watcher{source: src, pace: pace, pages: slices.Concat(signs, pages), signs: len(signs), signsDue: now.Add(rand.N(pace.Signs()))}
	from := len(signs)
	lists, files := Rounds(pages)
	for _, part := range [][]source.Page{lists, files} {
		if len(part) == 0 {
			continue
		}
		length := pace.Round(part)
		r := &round{from: from, to: from + len(part), perWeight: float64(length) / weight(part...), next: from + len(part) - 1}
		// It joins a round that began at a random moment.
		for r.due = now.Add(-rand.N(length) - 1); r.due.Before(now); {
			w.advance(r)
		}
		w.rounds, from = append(w.rounds, r), r.to
	}
	return w
}

func (w *Watcher) advance(r *round) {
	if r.next++; r.next == r.to {
		r.next = r.from
	}
	r.due = r.due.Add(time.Duration(weight(w.pages[r.next])*r.perWeight) + 1)
}

// Pages returns the signs and the pages as they were last seen. The caller may keep them.
func (w *Watcher) Pages() []source.Page { return w.pages }

// Signs returns those of Pages that are signs. They come first.
func (w *Watcher) Signs() []source.Page { return w.pages[:w.signs] }

// Pause ends the rounds, for a listing that is known to be out of date. The signs go on.
func (w *Watcher) Pause() { w.rounds = nil }

func (w *Watcher) ownRounds() []*round {
	if w.Excused != nil && w.Excused() {
		return nil
	}
	return w.rounds
}

// Due is when Check next has something to do.
func (w *Watcher) Due() time.Time {
	due := w.signsDue
	for _, r := range w.ownRounds() {
		if r.due.Before(due) {
			due = r.due
		}
	}
	return due
}

// Check makes the requests that are due, and reports whether anything changed.
// Time that was lost to a pause or a slow vault is not made up for.
func (w *Watcher) Check(ctx context.Context, now time.Time) (changed bool, err error) {
	if !now.Before(w.signsDue) {
		w.signsDue = now.Add(w.pace.Signs())
		return w.CheckSigns(ctx)
	}
	for _, r := range w.ownRounds() {
		if page := r.next; !now.Before(r.due) {
			r.due = now
			w.advance(r)
			return w.CheckPage(ctx, page)
		}
	}
	return false, nil
}

// CheckSigns reports whether a sign has changed.
func (w *Watcher) CheckSigns(ctx context.Context) (changed bool, err error) {
	for page := 0; page < w.signs && !changed && err == nil; page++ {
		changed, err = inTurn(ctx, page, source.FollowUp, func() (bool, error) { return w.CheckPage(ctx, page) })
	}
	return changed, err
}

// refused is the Sum of a page that the vault will not show. That is not the same as having no such page.
var refused = dataset.Hash{0: 1}

// CheckPage reports whether one page has changed. A page that the vault refuses for good has.
func (w *Watcher) CheckPage(ctx context.Context, page int) (changed bool, err error) {
	sum, err := w.source.Peek(ctx, w.pages[page])
	if source.Absent(err) {
		sum, err = dataset.Hash{}, nil
	} else if source.Fatal(err) {
		sum, err = refused, nil
	} else if err != nil && w.pages[page].Sum == Unanswered {
		return false, nil
	}
	if err != nil || sum == w.pages[page].Sum {
		return false, err
	}
	w.pages = slices.Clone(w.pages)
	w.pages[page].Sum = sum
	return true, nil
}
