package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
	"time"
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
		if done := f.Peers[0].Events("done")[0]; done.ReusedBytes == 0 {
			f.Errorf("it kept nothing, and paid for %d chunks of %d", f.Vault.TakeBill().Total, chunks)
		}
	})
}

// The vault is slow, so the first run keeps the beginning of each piece as well as the whole.
func TestTheKeptBeginningOfAPieceIsNoSecondReadOfIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		var flipper Flipper
		data := Chunks(400, "a")
		flipper.Set(func(_ string, from, _ int) (int, bool) { return from, true })
		f.Vault.Config.Rate = 8
		f.Vault.Put("", data)
		f.Vault.Intercept(flipper.Serve)
		run := f.Peers[0].Get("--read-twice", "always", fmt.Sprintf("--sha256=%x", sha256.Sum256(data)))
		time.Sleep(20 * time.Second)
		run.Stop()
		flipper.Set(nil)
		f.Peers.Get("--read-twice", "always")
		f.Peers.AwaitDone()
	})
}
