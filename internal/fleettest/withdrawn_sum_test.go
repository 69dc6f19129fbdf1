package fleettest

import (
	"fmt"
	"net/http"
	"testing"

	"mete/internal/knownbug"
)

func TestWhatWasSavedOnOneReadOutlastsTheVaultsHashAndAChangeOfRule(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const chunks = 100
		data := Chunks(chunks, "a")
		f.Vault.Config.Rate = 8
		f.Vault.Put("", data)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			OfferSum("digest", data, vault).ServeHTTP(w, r)
		})
		run := f.Peers[0].Get("--read-twice", "always")
		run.Await(`"event":"saved"`)
		run.Stop()
		f.Vault.Intercept(nil)
		f.Vault.TakeBill()
		f.Peers.Get("--read-twice", "always", "--rule", "direct")
		f.Peers.AwaitDone()
		var broken error
		if done := f.Peers[0].Events("done")[0]; done.ReusedBytes == 0 {
			broken = fmt.Errorf("it kept nothing, and paid for %d chunks of %d", f.Vault.TakeBill().Total, chunks)
		}
		knownbug.Expect(f.T, "unjudged-saved-is-rebought", broken)
	})
}
