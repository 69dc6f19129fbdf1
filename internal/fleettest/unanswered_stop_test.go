package fleettest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"mete/internal/event"
)

// Unlike in TestASealThatFollowsAStopInMidReadCostsNothing, the answers never come.
func TestASealThatComesAfterAStopInMidReadCostsNothingSaved(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const chunks = 1000
		p, flags := f.Peers[0], []string{"--faults", "byzantine", "--beta", "0.1"}
		f.Vault.Put("a", Chunks(chunks, "a"))
		seal := filepath.Join(f.Dir, "seal")
		f.Mete("seal", f.Vault.URL("publisher"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(7*ChunkSize))
		var answers atomic.Int64
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.Header.Get("Range") != "" && answers.Add(1) > 3 { // it is billed, and stays on its way
				vault.ServeHTTP(httptest.NewRecorder(), r)
				<-r.Context().Done()
				return
			}
			vault.ServeHTTP(w, r)
		})
		p.Get(append(flags, "--read-twice", "never")...).Await(`"event":"saved"`)
		p.Stop()
		saved := 0
		for _, e := range p.Events(event.Saved) {
			for _, r := range e.Ranges {
				saved += int(r[1] - r[0])
			}
		}
		f.Vault.Intercept(nil)
		f.Vault.TakeBill()
		f.Must(os.Rename(seal, filepath.Join(f.Dir, DataName, ".mete.seal")))
		p.Get(flags...).Await(`"rule":"seal"`)
		p.AwaitDone()
		if read := f.Vault.TakeBill().ByFile["a"]; read > chunks-saved {
			f.Errorf("it had saved %d chunks, and then read %d", saved, read)
		}
	})
}
