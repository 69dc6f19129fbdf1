package web_test

import (
	"io"
	"net/http"
	"testing"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// A balancer hands each request to the next backend, and hangs up for those that are dead.
func TestADeadBackendDeniesNothing(t *testing.T) {
	t.Parallel()
	for _, backends := range []string{"x.", "xx.", "xxx.", "x.xx.", "xxxxxxx."} {
		for turn := range len(backends) {
			live := MemoryTransport(func(w http.ResponseWriter, _ *http.Request) { AsNginx(w, 22, 1) })
			balancer := RoundTripper(func(r *http.Request) (*http.Response, error) {
				if turn++; backends[turn%len(backends)] == 'x' {
					return nil, io.EOF
				}
				return live.RoundTrip(r)
			})
			src := WebOver(t, balancer, "http://vault/ref/", source.Options{HangUpsDeny: true})
			for range 2 * len(backends) {
				if _, err := src.Stat(t.Context(), ".hidden"); source.Fatal(err) {
					t.Fatalf("%s: %v", backends, err)
				}
			}
		}
	}
}
