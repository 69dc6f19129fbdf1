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

		const address = VaultHost + ":81"
		listener, err := f.Net.Machine(VaultHost).Listen(address)
		f.Must(err)
		mirror := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, nil) })}
		go mirror.Serve(listener)
		defer mirror.Close()
		f.Must(os.Setenv("AWS_ENDPOINT_URL", "http://"+address))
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
