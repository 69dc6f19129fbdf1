package nightly

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// These tests are of the parts of a seal that are read before a job: the fleet buys each once, and each node the trailer.

// namesChunks is the least size of what publishNames adds to the list of files. The list takes up to half as much again.
const namesChunks = 8

// publishNames publishes a release that has one chunk of data, and more links, whose targets do not compress.
func (r releaser) publishNames(name string, times int) {
	r.writeNames(name, times)
	r.Mete("publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize))
}

func (r releaser) writeNames(name string, times int) {
	r.WriteFile("src/db", []byte(name))
	for n := range times * namesChunks {
		var target []string
		for part := range slices.Chunk(Chunks(1, fmt.Sprint(name, n)), 100) {
			target = append(target, base64.RawURLEncoding.EncodeToString(part))
		}
		r.Must(os.Symlink(filepath.Join(target...), filepath.Join(r.Dir, "src", fmt.Sprint(name, n))))
	}
}

// expectSealBill fails if the vault has served more chunks of seals since the last bill.
func (r releaser) expectSealBill(when string, most int) {
	r.Helper()
	read := 0
	for name, chunks := range r.Vault.TakeBill().ByFile {
		if !strings.Contains(name, "data/") && !strings.HasSuffix(name, ".json") {
			read += chunks
		}
	}
	if read > most {
		r.Errorf("%s, the vault has served %d chunks of seals, and %d would do", when, read, most)
	}
}

// oneList is a bill for names that were published so many times, and for each node's trailer and its read of the table.
func oneList(times, nodes int) int { return times*namesChunks*3/2 + 2*nodes }

func eachKindOfFleet(t *testing.T, play func(r releaser, nodes Peers)) {
	for name, members := range map[string]int{"a roster and a follower": 3, "no roster": 0} {
		t.Run(name, func(t *testing.T) {
			Run(t, members, func(f *Fleet) {
				r := releaser{f, []string{"--release", "current"}}
				if members == 0 {
					r.flags = append(r.flags, "--members", "3")
					play(r, f.Joiners(4))
				} else {
					play(r, slices.Concat(f.Peers, f.Followers(1)))
				}
			})
		})
	}
}

func TestAgentsBuyEachListOfFilesOnce(t *testing.T) {
	t.Parallel()
	eachKindOfFleet(t, func(r releaser, nodes Peers) {
		r.flags = append(r.flags, "--every", "2s", "--keep", "2")
		move := func(name string, nodes ...*Peer) {
			r.reach(name, nodes...)
			time.Sleep(time.Second)
		}
		r.publishNames("A", 2)
		nodes.Agent(r.flags...)
		move("A", nodes...)
		r.expectSealBill("on a first night", oneList(2, len(nodes)))

		r.publishNames("B", 1)
		move("B", nodes...)
		r.expectSealBill("on a later night", oneList(1, len(nodes)))

		last, others := nodes[len(nodes)-1], nodes[:len(nodes)-1]
		r.restart(last, func() { r.point("A") })
		move("A", nodes...)
		r.expectSealBill("for a rollback", 0)
		if lines := r.keeper(nodes[0]).history(); *lines[len(lines)-1].Reads != 1 { // the pointer
			r.Errorf("the history says that the rollback read %d chunks", *lines[len(lines)-1].Reads)
		}

		r.restart(last, func() {
			for _, name := range []string{"C", "D"} {
				r.publishNames(name, 1)
				move(name, others...)
			}
			r.Vault.TakeBill()
		})
		move("D", last)
		r.expectSealBill("for a node that was behind", 3)

		r.restart(last, func() { r.Must(os.RemoveAll(last.Out)) })
		move("D", last)
		r.expectSealBill("for a node that was wiped", 3)

		// Each seal has a list and a history. Those of a version go at the first done after it has been pruned.
		if kept, _ := filepath.Glob(filepath.Join(nodes[0].Out, ".*", "section-*")); len(kept) == 0 || len(kept) > 2*3 {
			r.Errorf("with two versions, it keeps %q", kept)
		}
	})
}

func TestGetsThatStartTogetherBuyOneListOfFiles(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]func(releaser) []string{
		"in a repository": func(r releaser) []string {
			r.publishNames("A", 2)
			return r.flags
		},
		"under --seal URL": func(r releaser) []string {
			r.writeNames("A", 2)
			r.Vault.Put("db", []byte("A"))
			return append(r.flags[2:], r.sealElsewhere("src")...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachKindOfFleet(t, func(r releaser, nodes Peers) {
				nodes.Get(flags(r)...)
				nodes.AwaitExit(0)
				r.expectSealBill("for all", oneList(2, len(nodes)))
			})
		})
	}
}

// sealElsewhere seals a folder, and returns the flags that name the seal in the vault.
func (r releaser) sealElsewhere(folder string) []string {
	seal := filepath.Join(r.Dir, "made.seal")
	r.Mete("seal", "--from", filepath.Join(r.Dir, folder), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
	content, err := os.ReadFile(seal)
	r.Must(err)
	r.Vault.Put("elsewhere/release.seal", content)
	return []string{"--seal", r.Vault.URL("seal") + "elsewhere/release.seal"}
}

func TestAGetThatMayNotBuyTheListTakesItFromLaterNodes(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		r := releaser{f, []string{"--release", "current"}}
		r.publishNames("A", 2)
		capped := f.Followers(1)
		capped.Get(append(r.flags, "--max-reads", "6")...)
		capped.Await(`"event":"waiting"`)
		f.Peers.Agent(r.flags...)
		capped.Await(`"event":"done"`)
	})
}

func TestAStoppedNodeKeepsWhatItHasBoughtOfASeal(t *testing.T) {
	for name, c := range map[string]struct {
		publish     func(releaser) (flags []string)
		stall, rest int // in chunks
	}{
		"the list": {func(r releaser) []string { r.publishNames("A", 2); return nil }, 2 * namesChunks, namesChunks + 2},
		"the direct rule's table": {func(r releaser) []string {
			r.WriteFile("src/db", Chunks(4*ChunkSize/sha256.Size, "A"))
			r.Mete("publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", "A", "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(ChunkSize))
			return []string{"--rule", "direct"}
		}, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				r := releaser{f, []string{"--release", "current"}}
				r.flags = append(r.flags, c.publish(r)...)
				stalled := make(chan struct{}, 1)
				r.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
					vault.ServeHTTP(&stallingAnswer{ResponseWriter: w, left: c.stall * ChunkSize, stall: func() {
						stalled <- struct{}{}
						<-req.Context().Done()
					}}, req)
				})
				r.Peers.Get(r.flags...)
				<-stalled
				time.Sleep(time.Second)
				r.Peers[0].Stop()
				r.Vault.Intercept(nil)
				r.Vault.TakeBill()
				r.Peers.Get(r.flags...)
				r.Peers.AwaitExit(0)
				r.expectSealBill("after the stop", c.rest)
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
