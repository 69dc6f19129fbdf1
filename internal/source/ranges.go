package source

import (
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A Range is the arguments of one Read.
type Range struct {
	File     dataset.File
	Offset   int64
	Buf      []byte
	Progress func(n int)
}

// ReadRanges is ReadWhile for several ranges side by side. All calls share one bound on the requests that are out,
// which follows the vault (backend.Limiter). Files that need confirming are confirmed a folder at a time.
func (r *Reader) ReadRanges(ctx, wanted context.Context, ranges ...Range) error {
	if len(ranges) == 1 {
		return r.readOne(ctx, wanted, ranges[0], 0)
	}
	folders := map[string]*cohort{}
	for _, rg := range ranges {
		folder := path.Dir(rg.File.Name)
		if folders[folder] == nil {
			folders[folder] = &cohort{complete: make(chan struct{}), patience: confirmEvery / 2}
		}
		folders[folder].size++
	}
	if len(folders) == 1 {
		r.inWholePacks.Add(int64(len(ranges)))
		defer r.inWholePacks.Add(-int64(len(ranges)))
	}
	// Calls take turns to send their requests. If all packs grew side by side, each would outlast a sync, and be written twice: unfinished, and then in place.
	r.makeTurn.Do(func() { r.turn = semaphore.NewWeighted(1) })
	if err := r.turn.Acquire(wanted, 1); err != nil {
		return err
	}
	group, wanted := errgroup.WithContext(wanted)
	for _, rg := range ranges {
		if err := r.limiter.Acquire(wanted); err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			m := &member{cohort: folders[path.Dir(rg.File.Name)], limiter: &r.limiter}
			defer m.arrive()
			return r.read(ctx, wanted, rg, m)
		})
	}
	r.turn.Release(1)
	return group.Wait()
}

// readOne is ReadRanges for one range. If that needs confirming, it first lingers, so that other calls' ranges can share the request.
func (r *Reader) readOne(ctx, wanted context.Context, rg Range, linger time.Duration) error {
	if err := r.limiter.Acquire(wanted); err != nil {
		return err
	}
	m := &member{cohort: &cohort{patience: linger}, limiter: &r.limiter}
	defer m.arrive()
	return r.read(ctx, wanted, rg, m)
}

// ConfirmSum is Confirm with retries, under the same bound.
func (r *Reader) ConfirmSum(ctx context.Context, f dataset.File) (sum dataset.Checksum, err error) {
	if err := r.limiter.Acquire(ctx); err != nil {
		return sum, err
	}
	defer r.limiter.Release()
	err = Retry(ctx, r.OnRetry, func() (err error) {
		asked := time.Now()
		sum, err = Confirm(ctx, r.Source, f)
		r.limiter.Observe(time.Since(asked), err)
		return err
	})
	return sum, err
}

// A cohort is the ranges of one call that lie in one folder.
type cohort struct {
	size     int           // 0 if they are not known
	patience time.Duration // how long each waits for the rest
	arrived  atomic.Int64
	complete chan struct{} // closed once all have arrived, or failed
}

// A member is one range of a cohort. It holds a place in the limiter until it has arrived.
type member struct {
	*cohort
	limiter *backend.Limiter
	once    sync.Once
}

func (m *member) arrive() {
	m.once.Do(func() {
		if m.limiter.Release(); m.arrived.Add(1) == int64(m.size) {
			close(m.complete)
		}
	})
}

// company estimates how many reads a listing of a member's folder would confirm. A folder that fills whole
// packs is being read by other calls too, and about a quarter of their ranges wait at any moment.
func (r *Reader) company(m *member) int { return max(m.size, int(r.inWholePacks.Load())/4, 1) }

// awaitCohort follows the arrival of a member's last byte. It waits a while for the others, so that one request can confirm them all.
func (m *member) awaitCohort(ctx context.Context) {
	if m.arrive(); m.patience == 0 {
		return
	}
	select {
	case <-m.complete:
	case <-ctx.Done():
	case <-time.After(m.patience):
	}
}

// HoldsBack reports whether the chunks of some answer could not be passed on as they came. ReadLong then gains nothing.
func (r *Reader) HoldsBack() bool { return r.heldBack.Load() }

var errUnsized = errors.New("the vault gave no length for a long range; asking for shorter ones")

// ReadLong makes a single attempt to read n bytes of f from off, into one buffer after another, so that they need not be in memory
// together. next returns each buffer, and its progress function, once the last is full.
//
// ReadLong returns nil even if the attempt fails in a way that may pass, but only after the pause that is due. It makes no attempt that is too long for the Throttle.
// The caller then reads whatever it still wants with ReadRanges.
func (r *Reader) ReadLong(ctx, wanted context.Context, f dataset.File, off int64, n int, next func() ([]byte, func(n int))) error {
	if n > r.longestRequest() {
		return nil
	}
	ctx = r.meterProbes(ctx)
	if err := r.prepare(wanted, f); err != nil {
		return err
	} else if err := r.awaitLimit(wanted, n); err != nil {
		return err
	}
	if err := r.limiter.Acquire(wanted); err != nil {
		return err
	}
	release := sync.OnceFunc(r.limiter.Release)
	defer release()
	if err := r.charge(wanted, off, n); err != nil {
		return err
	}
	var short bool
	err := r.attempt(ctx, wanted, f, off, n, r.patience(0), false, func(ctx context.Context, in intake) error {
		release() // since next may itself have to read something
		short = in.Short > 0
		if !in.Sized {
			r.heldBack.Store(true)
			return errUnsized
		}
		for left := n; left > 0; left -= len(in.buf) {
			in.dog.OffDuty(func() { in.buf, in.progress = next() })
			if err := in.take(ctx); err != nil {
				return err
			}
			in.offset += int64(len(in.buf))
		}
		return nil
	})
	if err == nil || Fatal(err) && !errors.Is(err, errRangeDenied) && !(errors.Is(err, rest.ErrRangeIgnored) && r.bearsIgnoredRange()) {
		return err
	} else if short || errors.Is(err, rest.ErrRepeated) || errors.Is(err, backend.ErrStraggler) {
		return nil
	}
	return backend.Pause(wanted, r.OnRetry, err, 0)
}
