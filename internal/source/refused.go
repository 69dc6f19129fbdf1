package source

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A waiting peer asks about sweepBurst files at once, and then about one in each sweepEvery. A whole fleet may be waiting.
const (
	sweepBurst = 100
	sweepEvery = time.Second
)

// A sweep is what FindRefused remembers from one call to the next.
type sweep struct {
	once   sync.Once
	turn   chan struct{} // is full for the length of a call
	pace   *rate.Limiter
	asked  bitset.Set
	billed bool // the vault may have billed a question, so no more are asked
}

// FindRefused returns the error for a file that this peer lacks, and that the vault will let nobody read, such as an archived object
// or one that a repository has lost.
// It is for a peer that waits for others, which may have left because of that very file.
//
// It first asks about any files that were listed as archived. Then, while mayAsk reports true, it asks about each lacking file of a tree,
// once in a job. Neither costs a chunk.
func (r *Reader) FindRefused(ctx context.Context, files dataset.List, lacks func(file int) bool, mayAsk func() bool) error {
	s := &r.sweep
	s.once.Do(func() {
		s.turn, s.pace, s.asked = make(chan struct{}, 1), rate.NewLimiter(rate.Every(sweepEvery), sweepBurst), bitset.New(files.Len())
	})
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil
	}
	if unreadable := r.Source.Traits().Unreadable; unreadable != nil {
		err := unreadable(ctx, func(name string) bool {
			file := files.IndexFunc(func(f dataset.File) bool { return f.Name == name })
			return file >= 0 && lacks(file)
		})
		if err != nil {
			return err
		}
	}
	if !r.Source.Traits().Tree || !mayAsk() {
		return nil
	}
	for file := range filesFromAnywhere(files) {
		if s.asked.Has(file) || !lacks(file) {
			continue
		}
		known, denial := r.denial(ctx, files.At(file), mayAsk)
		if !known {
			return nil
		} else if denial != nil && r.servesOthers(ctx, files, mayAsk) {
			return denial
		} else if denial != nil {
			return nil // the vault may let other peers read what it denies to this one, which may need no reads
		}
		s.asked.Put(file, true)
	}
	return nil
}

// filesFromAnywhere yields the index of each file of data that has bytes. It starts at random, so that a fleet spreads its requests.
func filesFromAnywhere(files dataset.List) iter.Seq[int] {
	return func(yield func(int) bool) {
		start := rand.N(max(files.Len(), 1))
		for n := range files.Len() {
			if file := (start + n) % files.Len(); files.Size(file) > 0 && !files.At(file).Seal && !yield(file) {
				return
			}
		}
	}
}

// servesOthers reports whether the vault lets this peer read any file, as far as a few questions can tell.
func (r *Reader) servesOthers(ctx context.Context, files dataset.List, mayAsk func() bool) bool {
	tries := 8
	for file := range filesFromAnywhere(files) {
		if tries--; tries < 0 || r.Arrivals() > 0 {
			break
		} else if known, denial := r.denial(ctx, files.At(file), mayAsk); denial == nil {
			return known
		}
	}
	return r.Arrivals() > 0
}

// denial returns the vault's denial of a file, or its word that the file's object is lost, if it gives that twice: some limits on connections answer 403 too.
// It reports false if it had to give up.
func (r *Reader) denial(ctx context.Context, f dataset.File, mayAsk func() bool) (known bool, err error) {
	for failures, denied := 0, false; !r.sweep.billed && r.sweep.pace.Wait(ctx) == nil && mayAsk(); failures++ {
		err := r.askPastEnd(ctx, f)
		// A repository's objects never change. Any other file that is missing belongs to a new version, which the watch of the vault finds.
		switch refused := errors.Is(err, ErrDenied) || f.Object != "" && errors.Is(err, ErrNotFound); {
		case refused && denied:
			return true, err
		case refused:
			denied = true
			fallthrough
		case err != nil && !Fatal(err):
			backend.Pause(ctx, nil, err, failures)
		default:
			return true, nil
		}
	}
	return false, nil
}

// askPastEnd makes one request for a byte past a file's end. A vault that would serve the file refuses that with 416, and bills nothing either way.
// It is spared if a HEAD shows as much, which is so except in the stores that can archive an object or lock its key away.
func (r *Reader) askPastEnd(ctx context.Context, f dataset.File) error {
	if r.Source.Traits().Unreadable == nil {
		if _, err := r.Source.Stat(ctx, f.Name); !errors.Is(err, ErrDenied) && !errors.Is(err, ErrUnsupported) { // a repository's files have no HEAD
			return err
		}
	}
	const off = 1 << 50 // past the end of any object too, of which a repository's file may be only a part
	if err := r.charge(ctx, off, 1); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience(0))
	defer cancel()
	a, err := r.Source.Open(ctx, f, off, 1)
	if err == nil { // as from a folder
		r.sweep.billed = rest.AtEnd(a) != nil
		a.Close()
	} else {
		r.sweep.billed = Fatal(err) && !backend.Unbilled(err) && !errors.Is(err, ErrDenied)
	}
	if !r.sweep.billed {
		r.refund(off, 1)
	}
	return err
}
