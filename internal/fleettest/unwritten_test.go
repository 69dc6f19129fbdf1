package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
)

// stopNarrowerGet publishes one more object, and stops a get of that alone before it has read anything.
func (s *site) stopNarrowerGet(p *Peer) {
	s.put("extra", s.uploaded)
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		held := r.Header.Get("Range") != ""
		if held {
			<-r.Context().Done()
		}
		return held
	})
	s.start(p, "get", "--include", "extra").Await(`"start"`)
	p.Stop()
	s.Vault.Intercept(s.serve)
}

// sumsOfOne publishes a second object, and returns a list of checksums that names only the first.
func (s *site) sumsOfOne() string {
	s.put("extra", s.uploaded)
	return s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(s.uploaded)))
}

func TestAStoppedNarrowerGetCostsNoReads(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get").AwaitExit(0)
		s.stopNarrowerGet(p)
		s.start(p, "get").AwaitExit(0)
		p.AwaitDone()
		if again := s.sent.Load() - 2*rewrittenChunks*ChunkSize; again != 0 {
			f.Errorf("%d bytes were read again", again)
		}
	})
}

func TestARunThatPassesOverARewrittenObjectDoesNotHideIt(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--include", "--checksums"} {
		t.Run(flag, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, p := newGateway(f), f.Peers[0]
				s.start(p, "get").AwaitExit(0)
				if flag == "--checksums" { // or the run with the list would read the object itself
					s.start(p, "get", flag, s.sumsOfOne()).AwaitExit(0)
				}
				if s.put("a", Chunks(rewrittenChunks, "friday")); flag == "--include" {
					s.stopNarrowerGet(p)
				} else {
					s.start(p, "get", flag, s.sumsOfOne()).AwaitExit(0)
				}
				s.start(p, "get").AwaitExit(1)
				p.Await(failsItsSum)
			})
		})
	}
}

func TestAListThatIsFirstGivenAfterARewriteDoesNotHideIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get").AwaitExit(0)
		s.put("a", Chunks(rewrittenChunks, "friday"))
		s.start(p, "get", "--checksums", s.sumsOfOne()).AwaitExit(1)
		p.Await("a does not match its sha256 checksum")
		s.start(p, "get").AwaitExit(1)
		p.Await(failsItsSum)
	})
}

func TestLeavingOutAPartialListOfChecksumsCostsNoReads(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get", "--checksums", s.sumsOfOne()).AwaitExit(0)
		s.sent.Store(0)
		s.start(p, "get").AwaitExit(0)
		p.AwaitDone()
		if again := s.sent.Load(); again > 0 {
			f.Errorf("%d bytes were read again", again)
		}
	})
}
