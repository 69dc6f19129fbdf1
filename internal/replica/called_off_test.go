package replica

import (
	"errors"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/knownbug"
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
					d.KeepServed(r, r.Data)
				}
				_, err := d.Sync()
				check(t, errors.Join(err, d.Publish()))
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
	direct := newJob(t, func(s *job.Spec) { oneFile(s); byDirectRule(s) })
	out := save(t, direct, 10, true)
	st, _, err := depot.OpenStore(out, direct, depot.Policy{Host: "vault"})
	check(t, err)
	check(t, st.Close())
	inherit(t, out, newJob(t, underSeal(20, "1")))
	var broken error
	if r := open(t, out); len(r.mixed)+len(r.testimony.Read) == 0 {
		broken = errors.New("the sealed job does not record that this peer had read the file itself")
	}
	knownbug.Expect(t, "third-change-rebuys-own-reads", broken)
}
