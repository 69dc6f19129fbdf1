package fleettest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
)

// The test of this in cmd/mete cannot ask for so much, as a slow disk takes real time.
func TestAJobGetsUnderWayThoughTheRosterKeepsChanging(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("db", []byte("A"))
		p.Agent("--every", "100ms", "--settle", "2s").Await("waiting for it to settle")
		for began := time.Now(); p.Count("msg=syncing") == 0; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 10*time.Second || p.Count("keeps changing") > 0 {
				f.Fatalf("no sync begins:\n%s", p.Output())
			}
			f.Mete("fleet", "rekey", "p0", "--dir", f.Dir)
		}
		p.Await(switchedEvent)
	})
}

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

func TestAnAgentWithNoHookWarnsOfStrayFiles(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.again(func() { k.Must(os.WriteFile(filepath.Join(k.link(), "stray"), nil, 0o644)) })
		if k.Count("no part of the dataset") != 1 {
			k.Errorf("it said:\n%s", k.Process.Output())
		}
	})
}
