package fleettest

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnIdleAgentPaysNothingWhereHeadIsRefused(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(20, "monday"))
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			head, asked := httptest.NewRecorder(), r.Clone(r.Context())
			asked.Method = http.MethodHead
			if vault.ServeHTTP(head, asked); r.Method == http.MethodHead {
				w.WriteHeader(http.StatusForbidden)
			} else if tag := head.Header().Get("ETag"); tag != "" && tag == r.Header.Get("If-None-Match") { // as a store does, and mete's vault does not
				w.WriteHeader(http.StatusNotModified)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Peers.Agent("--max-reads", "30")
		f.Peers.AwaitCurrent()
		f.Vault.TakeBill()
		time.Sleep(20 * time.Minute)
		if bill := f.Vault.TakeBill(); bill.Total > 0 {
			f.Errorf("it paid for %d chunks", bill.Total)
		}
		monday := f.Vault.Sum()
		f.Vault.Put("", Chunks(20, "tuesday"))
		f.Peers.AwaitCurrent(monday)
	})
}
