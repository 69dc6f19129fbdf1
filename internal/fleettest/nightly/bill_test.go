package nightly

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// billAtOnce has the vault bill each read in full as it arrives, as it does when the answer fits the sockets' buffers.
// The answer is then held up for as long as delay says.
func billAtOnce(f *Fleet, delay func(reader string) time.Duration) {
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if r.Header.Get("Range") == "" {
			vault.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		vault.ServeHTTP(answer, r.WithContext(context.WithoutCancel(r.Context())))
		reader, _, _ := r.BasicAuth()
		time.Sleep(delay(reader))
		for name, values := range answer.Header() {
			w.Header()[name] = values
		}
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	})
}

func TestAStopUnderTheDownloadLimitBuysNothingTwice(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const chunks = 2000
		p := f.Peers[0]
		f.Vault.Put("f", Chunks(chunks, "f"))
		billAtOnce(f, func(string) time.Duration { return 0 })
		for range 3 {
			p.Get("--download-limit", "2kB", "--timeout", "5s").AwaitExit(3)
		}
		limited := f.Vault.TakeBill().Total
		p.Get().AwaitExit(0)
		if all := limited + f.Vault.TakeBill().Total; limited > 3*15 || all != chunks {
			f.Errorf("three runs of 10 kB read %d chunks, and all runs read %d of %d", limited, all, chunks)
		}
	})
}

func TestTheCostHasTheAnswersThatAreGivenUp(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("f", Chunks(400, "f"))
		billAtOnce(f, func(reader string) time.Duration {
			if reader == f.Peers[0].Name {
				return 9 * time.Second
			}
			return 50 * time.Millisecond
		})
		f.Peers.Get()
		f.Peers.AwaitExit(0)
		bill := f.Vault.TakeBill()
		for _, p := range f.Peers {
			if cost := p.Events(event.Cost); len(cost) != 1 || cost[0].Reads != int64(bill.ByReader[p.Name]) {
				f.Errorf("%s is billed %d chunks, and reports %+v", p.Name, bill.ByReader[p.Name], cost)
			}
		}
	})
}

// The vault gets round to a slow request a second after it has answered the repeat.
func TestARepeatedRequestIsNotServedAfterItsChunksAreSaved(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("f", Chunks(400, "f"))
		p := f.Peers[0]
		var requests atomic.Int64
		var slow atomic.Pointer[string]
		repeated, served := make(chan struct{}), make(chan error, 1)
		repeat := sync.OnceFunc(func() { close(repeated) })
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			asked := r.Header.Get("Range")
			if reader, _, _ := r.BasicAuth(); asked == "" || reader != p.Name {
			} else if first := slow.Load(); first != nil && *first == asked {
				defer repeat()
			} else if requests.Add(1) == 4 {
				slow.Store(&asked)
				select {
				case <-repeated:
				case <-time.After(time.Minute):
					served <- errNoRepeat
					return
				}
				var err error
				if time.Sleep(time.Second); p.Count(DoneEvent) > 0 {
					err = fmt.Errorf("the vault serves %s after %s is done", asked, p.Name)
				}
				served <- err
			}
			time.Sleep(20 * time.Millisecond)
			vault.ServeHTTP(w, r)
		})
		f.Peers.Get()
		f.Peers.AwaitDone()
		broken := <-served
		if errors.Is(broken, errNoRepeat) {
			f.Fatal(broken)
		}
		knownbug.Expect(f, "repeat-crosses-its-answer", broken)
	})
}

var errNoRepeat = errors.New("the slow request was not repeated, so the test shows nothing")
