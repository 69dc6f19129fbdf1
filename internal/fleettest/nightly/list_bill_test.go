package nightly

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
	"mete/internal/repo"
)

// These tests are of what nodes buy from a repository although they, or their peers, have it already.

// listChunks is the least size of the list of files that publishLongList makes.
const listChunks = 20

// publishLongList publishes a release that has one chunk of data, and empty files whose names do not compress.
func (r releaser) publishLongList(name string) {
	for n := range listChunks * ChunkSize / 100 {
		r.WriteFile("src/"+hex.EncodeToString(Chunks(1, fmt.Sprint(n))[:100]), nil)
	}
	r.WriteFile("src/db", []byte(name))
	r.Mete("publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize))
}

// takeBill returns the chunks that have been read since the last bill, of the pointer and of all else.
func (r releaser) takeBill() (pointer, objects int) {
	bill := r.Vault.TakeBill()
	for name, chunks := range bill.ByFile {
		if strings.HasSuffix(name, repo.PointerName) {
			pointer += chunks
		}
	}
	return pointer, bill.Total - pointer
}

// overpaid returns an error if more chunks were read than needed.
func overpaid(read, needed int) error {
	if read > needed {
		return fmt.Errorf("the vault has served %d chunks, and %d would do", read, needed)
	}
	return nil
}

func TestNothingIsBoughtThatTheFleetHas(t *testing.T) {
	t.Parallel()
	for slug, c := range map[string]struct {
		peers int
		play  func(releaser) error
	}{
		"every-node-buys-file-list": {2, func(r releaser) error {
			r.publishLongList("A")
			r.Peers[0].Agent(append(r.flags, "--beta", "0.5")...)
			r.reach("A", r.Peers[0])
			r.takeBill()
			r.Peers[1].Agent(append(r.flags, "--beta", "0.5")...)
			r.reach("A", r.Peers[1])
			_, read := r.takeBill()
			return overpaid(read, listChunks/2)
		}},
		"rollback-rebuys-file-list": {1, func(r releaser) error {
			r.publishLongList("A")
			r.Peers.Agent(r.flags...)
			r.reach("A", r.Peers...)
			r.publishLongList("B")
			r.reach("B", r.Peers...)
			time.Sleep(10 * time.Second)
			r.takeBill()
			r.point("A")
			r.reach("A", r.Peers...)
			_, read := r.takeBill()
			return overpaid(read, listChunks/2)
		}},
		"stopped-node-rebuys-file-list": {1, func(r releaser) error {
			r.publishLongList("A")
			stalled := make(chan struct{}, 1)
			r.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
				vault.ServeHTTP(&stallingAnswer{ResponseWriter: w, left: listChunks * ChunkSize * 3 / 4, stall: func() {
					stalled <- struct{}{}
					<-req.Context().Done()
				}}, req)
			})
			r.Peers.Get("--release", "current")
			<-stalled
			time.Sleep(3 * time.Second) // what the vault has served is durable within two
			r.Peers[0].Stop()
			r.Vault.Intercept(nil)
			r.takeBill()
			r.Peers.Get("--release", "current")
			r.Peers.AwaitExit(0)
			_, read := r.takeBill()
			return overpaid(read, listChunks*3/4)
		}},
		"rollout-bills-wiped-member": {2, func(r releaser) error {
			r.flags = append(r.flags, "--beta", "0")
			r.publish("A", "A")
			r.Peers.Agent(r.flags...)
			r.reach("A", r.Peers...)
			r.publish("B", "B", "--no-switch")
			r.point("B", "--to", "p0")
			r.expectKept(r.Peers[0], "A", "B")
			wiped := r.Peers[1]
			wiped.Stop()
			r.Must(os.RemoveAll(wiped.Out))
			r.takeBill()
			wiped.Agent(append(r.flags, thinLink...)...)
			r.reach("A", wiped)
			_, read := r.takeBill()
			return overpaid(read, releaseChunks/10)
		}},
	} {
		t.Run(slug, func(t *testing.T) {
			Run(t, c.peers, func(f *Fleet) {
				knownbug.Expect(f, slug, c.play(releaser{f, []string{"--release", "current", "--every", "2s"}}))
			})
		})
	}
}

// A stallingAnswer sends so many bytes of a body, and breaks off once stall returns.
type stallingAnswer struct {
	http.ResponseWriter
	left  int
	stall func()
}

func (a *stallingAnswer) Write(data []byte) (int, error) {
	if len(data) <= a.left {
		a.left -= len(data)
		return a.ResponseWriter.Write(data)
	}
	a.ResponseWriter.Write(data[:a.left])
	http.NewResponseController(a.ResponseWriter).Flush()
	a.stall()
	panic(http.ErrAbortHandler)
}
