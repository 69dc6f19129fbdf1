package fleettest

import (
	"fmt"
	"testing"

	"mete/internal/knownbug"
)

func TestMaxReadsCoversTheSameBytesUploadedAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const limit = rewrittenChunks + 1
		s := newGateway(f)
		for range 2 {
			s.startAll("get", "--max-reads", fmt.Sprint(limit))
			f.Peers.Await(`"event":"(done|waiting)"`)
			f.Peers[0].Stop()
			s.put("a", s.uploaded)
		}
		var broken error
		if read := s.sent.Load() / ChunkSize; read > limit {
			broken = fmt.Errorf("%d chunks of one version were read under --max-reads %d", read, limit)
		}
		knownbug.Expect(f.T, "reupload-passes-max-reads", broken)
	})
}
