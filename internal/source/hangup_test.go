package source

import (
	"io"
	"net/http"
	"testing"
)

// A balancer hands each request to the next backend, and hangs up for those that are dead.
func TestADeadBackendDeniesNothing(t *testing.T) {
	for _, backends := range []string{"x.", "xx.", "xxx.", "x.xx.", "xxxxxxx."} {
		for turn := range len(backends) {
			src := inMemory(t, "/ref/", func(w http.ResponseWriter, _ *http.Request) { asNginx(w, 22, 1) }).(*httpSource)
			live := src.client.Transport
			src.hangUpsDeny, src.client.Transport = true, roundTripper(func(r *http.Request) (*http.Response, error) {
				if turn++; backends[turn%len(backends)] == 'x' {
					return nil, io.EOF
				}
				return live.RoundTrip(r)
			})
			for range 2 * len(backends) {
				if _, err := src.Stat(t.Context(), ".hidden"); Fatal(err) {
					t.Fatalf("%s: %v", backends, err)
				}
			}
		}
	}
}
