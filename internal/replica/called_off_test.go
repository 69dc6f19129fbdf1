package replica

import (
	"errors"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/knownbug"
)

func TestAReadThatWasCalledOffOutlastsAStricterDeclaration(t *testing.T) {
	t.Parallel()
	out, j, strict := filepath.Join(t.TempDir(), "out"), newJob(t, byCrashRule), newJob(t, moreLiars)
	p, data := truth(j, 1)
	work(t, out, j, func(d *depot.Depot) {
		r := d.Begin(p.Index)
		r.Arrived(copy(r.Data, data[:3*j.ChunkSize]))
		write(t, d, j, 0, j.Layout.Pieces())
		d.Abandon(r)
		_, err := d.Sync()
		check(t, errors.Join(err, d.Publish()))
	})
	_, err := Import(t.Context(), out, strict, depot.Policy{}, nil)
	check(t, err)
	var broken error
	work(t, out, strict, func(d *depot.Depot) {
		if served := (&chain{T: t}).read(d, strict, p.Index); len(served) != strict.PieceChunks-3 {
			broken = errors.New("chunks that this peer read and saved are bought again")
		}
	})
	knownbug.Expect(t, "third-change-rebuys-own-reads", broken)
}
