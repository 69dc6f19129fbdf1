package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestAReadThatWasCalledOffOutlastsAStricterDeclaration(t *testing.T) {
	t.Parallel()
	for name, nights := range map[string][]func(*job.Spec){"crash": {byCrashRule}, "quorum": {nil}, "two rosters": {nil, func(s *job.Spec) { s.Peers++ }}, "both": {nil, byCrashRule}} {
		out, strict := filepath.Join(t.TempDir(), "out"), newJob(t, moreLiars)
		for night, terms := range nights {
			j := newJob(t, terms)
			inherit(t, out, j)
			work(t, out, j, func(d *depot.Depot) {
				if _, data := truth(j, 1); night == 0 {
					r := d.Begin(1)
					r.Arrived(copy(r.Data, data[:3*j.ChunkSize]))
					write(t, d, j, 0, j.Layout.Pieces())
					d.Abandon(r)
				}
				publish(t, d, j)
			})
		}
		inherit(t, out, strict)
		work(t, out, strict, func(d *depot.Depot) {
			if served := (&chain{T: t}).read(d, strict, 1); len(served) != strict.PieceChunks-3 {
				t.Errorf("%s: it reads chunks %v, where it had read the first three of that piece", name, served)
			}
		})
	}
}

func TestAnOwnReadOutlastsASealThatGivesItsFileAnotherVersion(t *testing.T) {
	t.Parallel()
	direct := func(s *job.Spec) { oneFile(s); byDirectRule(s); s.Files.Slice()[0].Object = "/a" }
	sealed, all := newJob(t, underSeal(20, "1")), content(newJob(t, direct).Files.At(0))
	var table []byte
	for piece := range 5 {
		root := sealed.Root(piece, all[200*piece:][:200])
		table = append(table, root[:]...)
	}
	for name, last := range map[string]func(*job.Spec){"with no seal": direct, "under that seal": func(s *job.Spec) { underSeal(20, "1")(s); byDirectRule(s) }} {
		out, j := save(t, newJob(t, direct), 10, true), newJob(t, last)
		succeed(t, out, sealed)
		work(t, out, sealed, func(d *depot.Depot) {
			for piece := range 5 {
				settle(t, d, sealed, piece, all[200*piece:][:200])
			}
			write(t, d, sealed, 5, sealed.Layout.Pieces())
			publish(t, d, sealed)
		})
		var p depot.Policy
		if len(j.SealPages) > 0 {
			p.SealEntries = table
		}
		if imported, err := takeUp(t.Context(), out, j, p, nil); err != nil || imported.Bytes != 1000 {
			t.Errorf("the direct rule %s keeps %d bytes of the 1000 that this peer had read (%v)", name, imported.Bytes, err)
		}
	}
}
