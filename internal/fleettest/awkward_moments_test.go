package fleettest

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// Each of these plays a state that its namesake avoids, as in real time that would be a race.

// TestAStrangerCostsFewLooks ends before its peer begins to wait.
func TestAStrangerCostsAWaitingPeerFewLooks(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		const seconds = 60
		f.Vault.Put("a", Chunks(10, "a"))
		peer, stranger := f.Peers[0], f.Peers[1]
		var listings, asked atomic.Int32
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == peer.Name && r.URL.Path == "/" {
				listings.Add(1)
			} else if reader == peer.Name && r.URL.Path == "/.mete.seal" {
				asked.Add(1)
			}
			vault.ServeHTTP(w, r)
		})
		peer.Get().Await(`"waiting"`)
		listings.Store(0)
		asked.Store(0)
		began := time.Now()
		for n := 0; time.Since(began) < seconds*time.Second; n++ {
			stranger.Get("--seed", fmt.Sprint(n)).Await(`"mismatch"`)
			stranger.Stop()
			time.Sleep(time.Until(began.Add(time.Duration(n+1) * 2 * time.Second)))
		}
		most := int32(3 + math.Log2(1+seconds))
		if asked.Load() == 0 || asked.Load() > most || listings.Load() > most {
			f.Errorf("it asked for the seal %d times, and listed %d times:\n%s", asked.Load(), listings.Load(), peer.Output())
		}
	})
}

// TestARosterThatKeepsChangingHoldsUpNoSync stops changing it once a job has begun.
func TestASyncFinishesBetweenTwoRosters(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		p := f.Peers[0]
		p.Agent("--settle", "2s", "--every", "50ms", "--seal-wait", "0s").Await("waiting for it to settle")
		for began := time.Now(); p.Count(`"switched"`) == 0; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 10*time.Second || p.Count("keeps changing") > 0 {
				f.Fatalf("it does not finish:\n%s", p.Output())
			}
			f.Edit("rekey", "p0")
		}
		p.AwaitCurrent()
	})
}

// TestASealThatComesBetweenTwoRunsCostsNothingSaved stops its peer only when no answer is on its way.
func TestASealThatFollowsAStopInMidReadCostsNothing(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const chunks = 1000
		f.Vault.Put("a", Chunks(chunks, "a"))
		seal := filepath.Join(f.Dir, "seal")
		f.Mete("seal", f.Vault.URL("publisher"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(7*ChunkSize))
		f.Vault.TakeBill()
		var onTheirWay atomic.Int32
		var stopping atomic.Bool
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			answer := httptest.NewRecorder()
			if vault.ServeHTTP(answer, r); answer.Code == http.StatusPartialContent {
				delay := time.Duration(onTheirWay.Add(1)) * 200 * time.Millisecond
				for began := time.Now(); time.Since(began) < delay && !stopping.Load(); {
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
				onTheirWay.Add(-1)
			}
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			answer.Body.WriteTo(w)
		})
		p, flags := f.Peers[0], []string{"--faults", "byzantine", "--beta", "0.1"}
		p.Get(flags...).Await(`"saved"`)
		if !Until(func() bool { return onTheirWay.Load() > 0 }) {
			f.Fatal("no answer is on its way")
		}
		stopping.Store(true)
		p.Stop()
		f.Must(os.Rename(seal, filepath.Join(f.Dir, DataName, ".mete.seal")))
		p.Get(flags...).Await(`"rule":"seal"`)
		if p.AwaitDone(); f.Vault.TakeBill().ByFile["a"] != chunks {
			f.Errorf("some chunks were read twice:\n%s", p.Output())
		}
	})
}
