package watch

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
)

// A meter answers Peek, and adds up S3's list prices.
type meter struct {
	source.Source
	dollars float64
	changed string // the name of a page
}

func (m *meter) Peek(_ context.Context, p source.Page) (sum dataset.Hash, _ error) {
	if m.dollars += 0.4e-6; p.Kind == source.KeysPage {
		m.dollars += 4.6e-6
	}
	if p.Name == m.changed {
		sum[0] = 1
	}
	return sum, nil
}

func tree(kind source.PageKind, objects, each int) (pages []source.Page) {
	for n := 0; n < objects; n += each {
		pages = append(pages, source.Page{Kind: kind, Name: fmt.Sprint(n), Entries: each})
	}
	return pages
}

// watchFor runs one agent in virtual time, and returns when it found the change, or limit.
func watchFor(t *testing.T, m *meter, peers int, pages []source.Page, limit time.Duration) time.Duration {
	began := time.Unix(0, 0)
	signs := []source.Page{{Kind: source.MarkerPage, Name: "READY"}, {Kind: source.SealPage, Name: "seal"}}
	w := New(m, Pace{time.Minute, peers}, signs, pages, began)
	for now := w.Due(); now.Sub(began) < limit; now = w.Due() {
		if changed, err := w.Check(t.Context(), now); err != nil {
			t.Fatal(err)
		} else if changed {
			return now.Sub(began)
		}
	}
	return limit
}

func TestAnIdleDayIsCheapWhateverTheTree(t *testing.T) {
	for _, pages := range [][]source.Page{
		tree(source.KeysPage, 1, 1), tree(source.KeysPage, 50_000, source.PageKeys), tree(source.KeysPage, 1e6, source.PageKeys),
		tree(source.FolderPage, 50_000, 2), append(tree(source.FolderPage, 50_000, 100), tree(source.FilePage, 50_000, 1)...),
	} {
		for _, peers := range []int{1, 3, 100, 800} {
			var m meter
			watchFor(t, &m, peers, pages, 24*time.Hour)
			if fleet := m.dollars * float64(peers); fleet > 3 {
				t.Errorf("%d agents spend $%.2f a day on %d pages", peers, fleet, len(pages))
			}
		}
	}
}

func TestAFleetOfAnySizeSoonFindsOneChange(t *testing.T) {
	for name, pages := range map[string][]source.Page{
		"S3": tree(source.KeysPage, 50_000, source.PageKeys), "folders": tree(source.FolderPage, 50_000, 100),
		"one folder": tree(source.FolderPage, 50_000, 50_000),
	} {
		for _, peers := range []int{1, 3, 100} {
			var times []time.Duration
			for trial := range 101 {
				m, soonest := meter{changed: pages[trial%len(pages)].Name}, time.Hour
				for range peers {
					soonest = watchFor(t, &m, peers, pages, soonest)
				}
				times = append(times, soonest)
			}
			if slices.Sort(times); times[50] > 150*time.Second {
				t.Errorf("%s, %d agents: %v at the median", name, peers, times[50])
			}
		}
	}
}

func TestAnAgentThatHearsNothingStillFindsEveryChange(t *testing.T) {
	pages := append(tree(source.KeysPage, 5000, source.PageKeys), source.Page{Kind: source.FilePage, Name: "hidden"})
	round := Pace{time.Minute, 800}.Round(pages) + time.Second
	within := map[string]time.Duration{"READY": time.Minute, "seal": time.Minute}
	for _, p := range pages {
		within[p.Name] = round
	}
	for name, limit := range within {
		if watchFor(t, &meter{changed: name}, 800, pages, limit) == limit {
			t.Errorf("%s was not checked in %v", name, limit)
		}
	}
}
