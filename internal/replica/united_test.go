package replica

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestPiecesFromAnotherMirrorAreKeptOnlyUnderAHash(t *testing.T) {
	t.Parallel()
	plain := func(s *job.Spec) {
		oneFile(s)
		s.Rule, s.Declaration = job.Crash, job.Declaration{Beta: 0.3, Risk: 1e-9}
	}
	hashed := func(s *job.Spec) {
		plain(s)
		s.Files[0].Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256(content(s.Files[0]))))
	}
	for name, c := range map[string]struct {
		pieces int
		next   func(*job.Spec)
		want   int64
	}{
		"unfinished, and then no hash": {5, plain, 0},
		"unfinished, and then a hash":  {5, hashed, 500},
		"finished":                     {10, plain, 1000},
	} {
		out := save(t, newJob(t, func(s *job.Spec) { hashed(s); s.AnyVersion = true }), c.pieces, true)
		imported, err := Import(t.Context(), out, newJob(t, c.next), depot.Policy{}, nil)
		if check(t, err); imported.Bytes != c.want {
			t.Errorf("%s: %d bytes are reused, not %d", name, imported.Bytes, c.want)
		}
	}
}
