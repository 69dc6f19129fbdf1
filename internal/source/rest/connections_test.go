package rest_test

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/mesh/memnet"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// Each dataset of an agent has a transport of its own. Together they should keep no more connections than one of them may.
func TestDatasetsShareABoundOnConnections(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const datasets, most = 3, 2 * backend.MaxConcurrency
		network := memnet.New()
		listener, err := network.Machine("vault").Listen("vault:80")
		if err != nil {
			t.Fatal(err)
		}
		var open atomic.Int64
		server := &http.Server{
			Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(50 * time.Millisecond) }),
			ConnState: func(_ net.Conn, state http.ConnState) {
				open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
			},
		}
		go server.Serve(listener)
		defer server.Close()
		for range datasets {
			transport := new(http.Transport)
			rest.Tune(transport, backend.Options{Dial: network.Machine("agent").DialContext})
			defer transport.CloseIdleConnections()
			var reads sync.WaitGroup
			for range backend.MaxConcurrency {
				reads.Go(func() {
					if answer, err := (&http.Client{Transport: transport}).Get("http://vault/"); err != nil {
						t.Error(err)
					} else {
						answer.Body.Close()
					}
				})
			}
			reads.Wait()
		}
		time.Sleep(time.Second)
		var broken error
		if open.Load() > most {
			broken = fmt.Errorf("%d datasets keep %d connections", datasets, open.Load())
		}
		knownbug.Expect(t, "datasets-exhaust-descriptors", broken)
	})
}
