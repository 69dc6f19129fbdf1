package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestAPageOfASealOutlastsANewRoster(t *testing.T) {
	t.Parallel()
	j := newJob(t, underSeal(20, "1"))
	page, _ := j.Pages()
	p, data := truth(j, page)
	sealed := func(s *job.Spec) { underSeal(20, "1")(s); s.SealPages[0] = p.Root }
	j, next := newJob(t, sealed), newJob(t, func(s *job.Spec) { sealed(s); s.Peers++ })
	after := func(paid func(*depot.Depot)) (out string) {
		out = filepath.Join(t.TempDir(), "out")
		work(t, out, j, paid)
		_, err := takeUp(t.Context(), out, next, depot.Policy{}, nil)
		check(t, err)
		return out
	}

	if out := after(func(d *depot.Depot) { check(t, d.WritePiece(p, data)) }); !open(t, out).hasSettled(page) {
		t.Error("the page must be fetched again")
	}
	if out := after(func(d *depot.Depot) { check(t, d.WritePiece(p, make([]byte, len(data)))) }); open(t, out).hasSettled(page) {
		t.Error("a damaged page is taken")
	}
	out := after(func(d *depot.Depot) {
		r := d.Begin(page)
		r.Arrived(copy(r.Data, data[:3*j.ChunkSize]))
		d.Abandon(r)
	})
	work(t, out, next, func(d *depot.Depot) {
		if served := (&chain{T: t}).read(d, next, page); len(served) != j.Layout.Piece(page).Chunks-3 {
			t.Errorf("it reads chunks %v, where it had read the page's first three", served)
		}
	})
}

// The job was killed in a slow sync, so only its unsynced log names the page.
func TestAJottedPageOfASealIsNotBoughtAgain(t *testing.T) {
	t.Parallel()
	j := newJob(t, underSeal(20, "1"))
	page, _ := j.Pages()
	p, data := truth(j, page)
	j = newJob(t, func(s *job.Spec) { underSeal(20, "1")(s); s.SealPages[0] = p.Root })
	for name, between := range map[string]*job.Job{"a restart": j, "another job": newJob(t, moreLiars)} {
		out := filepath.Join(t.TempDir(), "out")
		work(t, out, j, func(d *depot.Depot) {
			d.Charge(1, 0)
			jot(t, d, j, page, data, true)
		})
		for _, next := range []*job.Job{between, j} {
			_, err := takeUp(t.Context(), out, next, depot.Policy{}, nil)
			check(t, err)
		}
		work(t, out, j, func(d *depot.Depot) {
			if !has(d, j, j.Layout.Piece(page).FirstChunk) {
				t.Errorf("after %s the page must be bought again", name)
			}
		})
	}
}
