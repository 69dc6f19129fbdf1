package rest_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/mesh/memnet"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// Each dataset of an agent has a transport of its own. Together they should keep no more connections than one of them may.
func TestDatasetsShareABoundOnConnections(t *testing.T) {
	defer backend.ShareRequests()()
	faketime.Test(t, func(t *testing.T) {
		const datasets, most = 3, 2 * backend.MaxConcurrency
		network := memnet.New()
		listener, err := network.Machine("vault").Listen("vault:80")
		if err != nil {
			t.Fatal(err)
		}
		var open, made atomic.Int64
		server := &http.Server{
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(50 * time.Millisecond)
				w.Header().Set("Content-Location", r.URL.Path)
			}),
			ConnState: func(_ net.Conn, state http.ConnState) {
				open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
			},
		}
		go server.Serve(listener)
		defer server.Close()
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			made.Add(1)
			return network.Machine("agent").DialContext(ctx, kind, address)
		}
		for range datasets {
			tuned := new(http.Transport)
			rest.Tune(tuned, backend.Options{Dial: dial})
			transport := rest.Counted(tuned, backend.Options{})
			defer rest.CloseIdle(transport)
			for round := range 2 {
				var reads sync.WaitGroup
				for n := range backend.MaxConcurrency {
					reads.Go(func() {
						if answer, err := (&http.Client{Transport: transport}).Get(fmt.Sprint("http://vault/", round, "/", n)); err != nil {
							t.Error(err)
						} else {
							io.Copy(io.Discard, answer.Body)
							answer.Body.Close()
						}
					})
				}
				reads.Wait()
				time.Sleep(time.Second)
			}
		}
		if open.Load() > most {
			t.Errorf("%d datasets keep %d connections", datasets, open.Load())
		}
		if made.Load() > datasets*backend.MaxConcurrency {
			t.Errorf("%d connections were made, so a dataset at work has lost its own", made.Load())
		}
	})
}
