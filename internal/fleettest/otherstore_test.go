package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/source/sourcetest"
)

func TestAPeerThatMovesToAnotherS3EndpointKeepsItsCopy(t *testing.T) {
	if !sourcetest.InChild(t) { // since the endpoint is in the environment
		return
	}
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get").AwaitExit(0)
		defer s.moveEndpoint().Close()
		s.put("a", s.uploaded) // the mirror has its own time of writing
		s.sent.Store(0)
		s.start(p, "get").AwaitExit(0)
		var broken error
		if again := s.sent.Load(); again > 0 {
			broken = fmt.Errorf("%d bytes were read again", again)
		}
		knownbug.Expect(f.T, "other-s3-mirror-rebuys-copy", broken)
	})
}

// moveEndpoint serves the site at a second address, and has later commands use that.
func (s *site) moveEndpoint() *http.Server {
	const address = VaultHost + ":81"
	listener, err := s.Net.Machine(VaultHost).Listen(address)
	s.Must(err)
	mirror := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, nil) })}
	go mirror.Serve(listener)
	s.Must(os.Setenv("AWS_ENDPOINT_URL", "http://"+address))
	return mirror
}

func TestAnETagThatIsNoHashMeansNothingAtAnotherS3Endpoint(t *testing.T) {
	if !sourcetest.InChild(t) {
		return
	}
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asS3), f.Peers[0]
		s.fixedETag = `"rev-2026-0001234"`
		s.put("a", Chunks(2, "one store's"))
		s.start(p, "get").AwaitExit(0)
		was := f.Vault.Sum()
		defer s.moveEndpoint().Close()
		s.writes.Store(0)
		s.put("a", Chunks(2, "another's"))
		s.start(p, "get")
		refuses(p, "give --canonical", was)
		s.start(p, "get", "--canonical", "/another/")
		p.AwaitDone()
	})
}
