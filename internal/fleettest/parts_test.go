package fleettest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/plan"
	"mete/internal/source/sourcetest"
)

func TestMain(m *testing.M) { Main(m) }

const partSize = 4*ChunkSize + 96 // as 8 MiB is no whole number of chunks

// A bucket stands in the vault's place, and bills each chunk that a range touches.
type bucket struct {
	*Fleet
	mu      sync.Mutex
	uploads sourcetest.Uploads
	before  func(w http.ResponseWriter, r *http.Request) (answered bool)
	billed  []int // the chunks, each by its place in its file
}

func newBucket(f *Fleet, uploads sourcetest.Uploads) *bucket {
	b := &bucket{Fleet: f}
	b.publish(uploads)
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if uploads := b.admit(w, r); uploads != nil {
			uploads.ServeHTTP(w, r)
		}
	})
	return b
}

func (b *bucket) admit(w http.ResponseWriter, r *http.Request) sourcetest.Uploads {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.before != nil && b.before(w, r) {
		return nil
	}
	var from, to int
	if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n == 2 {
		for chunk := from / ChunkSize; chunk <= to/ChunkSize; chunk++ {
			b.billed = append(b.billed, chunk)
		}
	}
	return b.uploads
}

func (b *bucket) publish(uploads sourcetest.Uploads) {
	for name, u := range uploads {
		b.Vault.Put(name, u.Data)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.uploads = uploads
}

func (b *bucket) intercept(before func(http.ResponseWriter, *http.Request) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.before = before
}

func (b *bucket) takeBill() (chunks []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	chunks, b.billed = b.billed, nil
	return chunks
}

func (b *bucket) flags(reader string, more ...string) []string {
	keys := b.WriteFile(reader+".aws", fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\n", reader, password))
	return append([]string{"--credentials", keys, "--faults", "byzantine", "--beta", "0.4"}, more...)
}

func (b *bucket) start(peers Peers, command string, flags ...string) {
	for _, p := range peers {
		p.Start(command, "s3://vault/", b.flags(p.Name, flags...)...)
	}
}

func inParts(chunks int, seed string, sizes ...int) sourcetest.Upload {
	return sourcetest.Upload{Data: Chunks(chunks, seed), Parts: sizes}
}

func TestAnUploadWithHashedPartsCostsAboutOneCopy(t *testing.T) {
	t.Parallel()
	even := sourcetest.Uploads{"a": inParts(200, "a", partSize)}
	for name, c := range map[string]struct {
		uploads sourcetest.Uploads
		before  func(http.ResponseWriter, *http.Request) bool
		rule    job.Rule
	}{
		"even parts": {even, nil, job.Seal},
		"a tree with packs and a file of one part": {sourcetest.Uploads{"a": even["a"], "b": inParts(1, "b"), "c": inParts(1, "c"), "d/empty": {},
			"e": {Data: Chunks(5, "e")[:partSize], Parts: []int{partSize}}, "f": inParts(300, "f", partSize)}, nil, job.Seal},
		"one peer may not list parts": {even, func(w http.ResponseWriter, r *http.Request) bool {
			denied := r.URL.Query().Has("attributes") && strings.Contains(r.Header.Get("Authorization"), "=p0/")
			if denied {
				w.WriteHeader(http.StatusForbidden)
			}
			return denied
		}, job.Seal},
		"the store gives no part's hash": {even, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("partNumber") {
				r.Header.Del("X-Amz-Checksum-Mode")
			}
			return false
		}, job.Checksum},
		"parts that only seem even": {sourcetest.Uploads{"a": inParts(200, "a", partSize, partSize-7, partSize+7, partSize)}, nil, job.Checksum},
		"files that are cut unlike": {sourcetest.Uploads{"a": even["a"], "b": inParts(100, "b", partSize/2)}, nil, job.Checksum},
		"fewer parts than peers":    {sourcetest.Uploads{"a": inParts(200, "a", 20*partSize)}, nil, job.Checksum},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				b := newBucket(f, c.uploads)
				b.intercept(c.before)
				var forecast plan.Plan
				planning := []string{"plan", "s3://vault/", "--json", "--fleet", fleet.RosterPath(f.Dir), "--chunk-size", fmt.Sprint(ChunkSize)}
				f.Must(json.Unmarshal([]byte(f.Mete(append(planning, b.flags("operator")...)...).Output()), &forecast))
				b.start(f.Peers, "get")
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
				var counted int64
				for _, p := range f.Peers {
					done := p.Events(event.Done)[0]
					if counted += done.Reads; p.Count(`"rule":"`+string(c.rule)) == 0 || forecast.Rule != c.rule {
						f.Errorf("the rule is not %s, or the plan says %s:\n%s", c.rule, forecast.Rule, p.Output())
					}
					if saved := slices.Compact(slices.Sorted(slices.Values(savedChunks(p)))); len(saved) != int(forecast.Chunks) || slices.Max(saved) != forecast.Chunks-1 {
						f.Errorf("%s has reported %d chunks of %d as saved", p.Name, len(saved), forecast.Chunks)
					}
				}
				if billed := int64(len(b.takeBill())); billed > forecast.Chunks*3/2 || billed > counted {
					f.Errorf("%d chunks were billed for %d, and the peers counted %d", billed, forecast.Chunks, counted)
				}
				f.Mete("verify", f.Peers[0].Out)
			})
		})
	}
}

func TestAgentsReadOnlyThePartsThatHaveChanged(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		monday := inParts(200, "a", partSize)
		b := newBucket(f, sourcetest.Uploads{"a": monday})
		b.start(f.Peers, "agent", "--settle", "0s", "--every", "5s")
		f.Peers.AwaitCurrent()
		first, was := len(b.takeBill()), f.Vault.Sum()
		tuesday := inParts(200, "a", partSize)
		tuesday.Data[77*ChunkSize]++
		b.publish(sourcetest.Uploads{"a": tuesday})
		f.Peers.AwaitCurrent(was)
		if second := len(b.takeBill()); first > 300 || second > 30 {
			f.Errorf("agents read %d chunks of 200, and then %d for one new byte", first, second)
		}
	})
}

func TestAgentsAwaitNoSealWhereOnlyPartsStoodInForOne(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		b := newBucket(f, sourcetest.Uploads{"a": inParts(40, "monday", partSize)})
		b.start(f.Peers, "agent", "--settle", "0s", "--every", "5s")
		f.Peers.AwaitCurrent()
		was := f.Vault.Sum()
		b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			r.Header.Del("X-Amz-Checksum-Mode")
			return false
		})
		b.publish(sourcetest.Uploads{"a": inParts(40, "tuesday", partSize)})
		f.Peers.AwaitCurrent(was)
	})
}

func TestAPartThatFailsItsHashStopsEveryPeer(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		uploads := sourcetest.Uploads{"a": inParts(200, "a", partSize)}
		b := newBucket(f, uploads)
		var flipper Flipper
		flipper.Always("/a", 77*ChunkSize)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { flipper.Serve(w, r, uploads) })
		b.start(f.Peers, "get")
		f.Peers.AwaitFailure("a part of a does not match the SHA-256")
	})
}

// An unfinished job of an earlier release is cut into whole chunks, as the quorum's is here.
func TestNoSavedChunkIsReadAgainThoughPartsEndWithinChunks(t *testing.T) {
	t.Parallel()
	for _, rules := range [][2]string{{"seal", "seal"}, {"quorum", "seal"}, {"seal", "checksum"}, {"crash", "seal"}} {
		t.Run(rules[0]+" then "+rules[1], func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				b, p := newBucket(f, sourcetest.Uploads{"a": inParts(200, "a", 3*partSize)}), f.Peers[0]
				ranges := 0
				b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if r.Header.Get("Range") != "" {
						ranges++
					}
					if ranges > 7 {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					return ranges > 7
				})
				first, second := []string{"--rule", rules[0], "--liars", "0"}, []string{"--rule", rules[1], "--liars", "0"}
				if rules[0] == "crash" { // which a job with liars does not trust
					first, second = []string{"--faults", "crash"}, second[:2]
				}
				b.start(f.Peers, "get", append(first, "--timeout", "10s")...)
				p.AwaitExit(3)
				saved := savedChunks(p)
				b.intercept(nil)
				b.takeBill()
				b.start(f.Peers, "get", second...)
				p.AwaitDone()
				if again := slices.DeleteFunc(b.takeBill(), func(chunk int) bool { return !slices.Contains(saved, int64(chunk)) }); len(saved) == 0 || len(again) > 0 {
					f.Errorf("of %d saved chunks, %v were read again", len(saved), again)
				}
			})
		})
	}
}

func TestWrongChunksThatACrashRuleJobSavedFailTheirPartsHash(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		uploads := sourcetest.Uploads{"a": inParts(200, "a", 3*partSize)}
		b, p := newBucket(f, uploads), f.Peers[0]
		var flipper Flipper
		ranges := 0
		b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			var from int
			if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from); n == 0 {
				return false
			} else if ranges++; ranges > 7 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			flipper.Always("/a", from)
			flipper.Serve(w, r, uploads)
			return true
		})
		b.start(f.Peers, "get", "--faults", "crash", "--timeout", "10s")
		p.AwaitExit(3)
		b.intercept(nil)
		b.start(f.Peers, "get", "--rule", "seal")
		p.AwaitDone()
	})
}

const switchedEvent = `"event":"switched"`
