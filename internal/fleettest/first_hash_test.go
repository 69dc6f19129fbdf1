package fleettest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Each peer is stopped with part of a file. The file then changes under its ETag, and gets its first hash.
// So all of them have signed wrong reads, which is more than any declaration allows.
func TestAFleetThatIsMisledAsAWholeFinishesInItsNextRun(t *testing.T) {
	t.Parallel()
	t.Run("together", func(t *testing.T) { misleadFleet(t, false) })
	t.Run("with one peer late", func(t *testing.T) { misleadFleet(t, true) })
}

func misleadFleet(t *testing.T, late bool) {
	Run(t, 4, func(f *Fleet) {
		monday, tuesday := Chunks(400, "monday"), Chunks(400, "tuesday")
		f.Vault.Put("", monday)
		serve := func(data []byte, reads int64) {
			var made atomic.Int64
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if !strings.HasSuffix(r.URL.Path, DataName) {
					vault.ServeHTTP(w, r)
				} else if r.Header.Get("Range") != "" && made.Add(1) > reads {
					<-r.Context().Done()
				} else {
					w.Header().Set("ETag", `"kept"`)
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
				}
			})
		}
		flags := []string{"--faults", "byzantine", "--patience", "1s", "--linger", "1h"}
		for _, p := range f.Peers {
			serve(monday, 22)
			p.Get(flags...).Await(`"event":"saved"`)
			p.Stop()
		}
		f.Vault.Put("", tuesday)
		serve(tuesday, math.MaxInt64)
		flags = append(flags, "--sha256", fmt.Sprintf("%x", sha256.Sum256(tuesday)))
		if f.Peers.Get(flags...); late {
			time.Sleep(5 * time.Second)
			f.Net.Partition(f.Peers[:1].Names(), f.Peers[1:].Names())
			time.Sleep(2 * time.Minute)
			f.Net.Heal()
		}
		for _, p := range f.Peers {
			if !Until(func() bool { return p.Exited() || p.Count(`"event":"(done|failed)"`) > 0 }) {
				f.Fatalf("%s neither fails nor finishes:\n%s", p.Name, p.Output())
			}
		}
		for _, p := range f.Peers {
			p.Stop()
		}
		f.Peers.Get(flags...)
		f.Peers.AwaitDone()
	})
}
