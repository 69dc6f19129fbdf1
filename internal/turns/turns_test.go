package turns

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"mete/internal/faketime"
)

const linkRate = 10 << 20

// A dataset is synced over a link that its syncs share evenly.
type dataset struct {
	name     string
	priority int
	size     int64
	most     int64 // bytes a second that its vault allows, if not 0; negative if it hangs

	place       *Place
	fetched     int64
	began, done time.Duration
}

// play runs until every dataset that does not hang is done.
func play(t *testing.T, datasets []*dataset, meanwhile func(now time.Duration)) {
	faketime.Test(t, func(*testing.T) {
		const step = 10 * time.Millisecond
		var q Queue
		var mu sync.Mutex
		for _, d := range datasets {
			d.place = q.Add(d.name, d.priority)
		}
		for _, d := range slices.Backward(datasets) {
			ended := d.place.Look()
			time.Sleep(step)
			d.place.Wait(Size{Bytes: d.size})
			ended()
		}
		for now := step; now < time.Hour && slices.ContainsFunc(datasets, func(d *dataset) bool { return d.done == 0 && d.most >= 0 }); now += step {
			time.Sleep(step)
			if meanwhile != nil {
				meanwhile(now)
			}
			var active []*dataset
			for _, d := range datasets {
				if len(d.place.Granted()) > 0 {
					<-d.place.Granted()
					d.began = now
					d.place.Watch(func() (int64, int64) {
						mu.Lock()
						defer mu.Unlock()
						return d.fetched, d.size - d.fetched
					})
				}
				if d.began > 0 && now > d.began+300*time.Millisecond && d.done == 0 && d.most >= 0 {
					active = append(active, d)
				}
			}
			mu.Lock()
			for _, d := range active {
				rate := linkRate / int64(len(active))
				if d.most > 0 {
					rate = min(rate, d.most)
				}
				if d.fetched = min(d.fetched+rate/int64(time.Second/step), d.size); d.fetched == d.size {
					d.done = now
				}
			}
			mu.Unlock()
		}
		for _, d := range datasets {
			d.place.Look()
		}
		time.Sleep(checkEvery)
	})
}

func many(count int, size, most int64) (datasets []*dataset) {
	for n := range count {
		datasets = append(datasets, &dataset{name: fmt.Sprintf("d%02d", n), size: size, most: most})
	}
	return datasets
}

func floor(bytes int64) time.Duration { return time.Duration(bytes * int64(time.Second) / linkRate) }

func TestDatasetsComeInOrderAndKeepTheLinkBusy(t *testing.T) {
	for _, size := range []int64{2 << 20, 50 << 20} {
		all := many(30, size, 0)
		all[17].priority = 1
		play(t, all, nil)
		if first := all[17].done; first > 3*floor(size)+time.Second {
			t.Errorf("the first dataset of %d bytes took %v", size, first)
		}
		all = slices.Delete(all, 17, 18)
		if !slices.IsSortedFunc(all, func(a, b *dataset) int { return int(a.began - b.began) }) {
			t.Errorf("datasets of %d bytes began out of order", size)
		}
		if last := all[len(all)-1].done; last > floor(30*size)*21/20+time.Second {
			t.Errorf("they took %v, and the link allows %v", last, floor(30*size))
		}
	}
}

func TestNoDatasetHoldsUpTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		before []*dataset
		within time.Duration
	}{
		"one that hangs":        {many(1, 100<<20, -1), 2 * stall},
		"thirty that hang":      {many(30, 100<<20, -1), 8 * stall},
		"one that is huge":      {many(1, 2<<30, 0), time.Second},
		"one with a slow vault": {many(1, 100<<20, 1<<20), firstProbe + time.Second},
	} {
		last := &dataset{name: "z", size: 100 << 20}
		if play(t, append(c.before, last), nil); last.began == 0 || last.began > c.within {
			t.Errorf("behind %s, a dataset began after %v", name, last.began)
		}
	}
}

func TestADatasetThatOtherNodesHaveBegunGoesAtOnce(t *testing.T) {
	all := many(3, 50<<20, 0)
	play(t, all, func(now time.Duration) {
		if now == time.Second {
			all[2].place.Hurry()
		}
	})
	if all[2].began != time.Second || all[1].began <= time.Second {
		t.Errorf("they began after %v and %v", all[1].began, all[2].began)
	}
}
