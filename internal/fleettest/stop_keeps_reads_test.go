package fleettest

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
)

func TestAStopKeepsAndCountsTheAnswersThatAreOnTheirWay(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(400, "a"))
		var billed atomic.Bool
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			answer := httptest.NewRecorder()
			if vault.ServeHTTP(answer, r); answer.Code == http.StatusPartialContent {
				billed.Store(true)
				time.Sleep(300 * time.Millisecond)
			}
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			w.Write(answer.Body.Bytes())
		})
		p := f.Peers[0]
		p.Get()
		Until(billed.Load)
		p.Stop()
		first := f.Vault.TakeBill().Total
		if cost := p.Events(event.Cost)[0].Reads; cost != int64(first) {
			f.Errorf("it gives a cost of %d chunks, for a bill of %d", cost, first)
		}
		p.Get()
		p.AwaitDone()
		if total := first + f.Vault.TakeBill().Total; total != 400 {
			f.Errorf("400 chunks cost %d", total)
		}
	})
}
