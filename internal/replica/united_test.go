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
		s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256(content(s.Files.At(0)))))
	}
	for _, pieces := range []int{5, 10} {
		for want, next := range map[int64]func(*job.Spec){0: plain, int64(100 * pieces): hashed} {
			out := save(t, newJob(t, func(s *job.Spec) { hashed(s); s.AnyVersion, s.Mirrored = true, true }), pieces, true)
			if pieces == 10 && serves(t, out, newJob(t, plain)) {
				t.Error("a job with no hash serves the mirror's copy as it stands")
			}
			imported, err := takeUp(t.Context(), out, newJob(t, all(next, anotherTree)), depot.Policy{}, nil)
			if check(t, err); imported.Bytes != want {
				t.Errorf("of %d pieces, %d bytes are reused, not %d", pieces, imported.Bytes, want)
			}
		}
	}
}
