package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mete/internal/lab"
	"mete/internal/node"
	"mete/internal/plan"
)

// These tests are about objects that were uploaded to S3 in parts, each with its SHA-256.

const partSize = 4096 // which is no whole number of chunks

var lying = []string{"--faults", "byzantine", "--beta", "0.375"}

// hashed returns an object of so many parts, of which the last is short.
func hashed(seed string, parts int) object {
	o := object{data: randomBytes(seed, parts*partSize-100), parts: slices.Repeat([]int{partSize}, parts), sha256: true}
	o.parts[parts-1] -= 100
	return o
}

// An account is what one reader has asked of S3.
type account struct{ bytes, reads, lists, others atomic.Int64 }

// meter gives each peer an endpoint of its own in front of a store.
type meter map[string]*account

// through points what the site starts next at a store, on a reader's account.
func (m meter) through(s *site, reader string, store http.Handler) {
	a := new(account)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var from, last int64
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last); err == nil {
			a.bytes.Add(last + 1 - from)
			a.reads.Add(1)
		} else if r.URL.Query().Has("list-type") {
			a.lists.Add(1)
		} else {
			a.others.Add(1)
		}
		store.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	m[reader] = a
	s.useS3(server.URL)
}

func (m meter) total() (b plan.Bill, bytes int64) {
	for _, a := range m {
		b.Reads, b.Lists, b.Asks = b.Reads+a.reads.Load(), b.Lists+a.lists.Load(), b.Asks+a.others.Load()
		bytes += a.bytes.Load()
	}
	return b, bytes
}

// getFrom starts some peers, each on an account of its own.
func (s *site) getFrom(store http.Handler, names []string, args ...string) meter {
	m := meter{}
	for _, name := range names {
		m.through(s, name, store)
		s.start(name, slices.Concat([]string{"get"}, args, lying)...)
	}
	return m
}

func (s *site) plan(store http.Handler, args ...string) (p plan.Plan) {
	meter{}.through(s, "", store)
	cmd := s.command("mete", slices.Concat([]string{"plan", "--fleet", filepath.Join(s.dir, "fleet.json"), "--json"}, args, lying)...)
	out, err := cmd.Output()
	check(s, err)
	check(s, json.Unmarshal(out, &p))
	return p
}

func (s *site) allExit(names []string) {
	for _, name := range names {
		s.peers[name].exits(s, 0)
	}
}

// savedChunks returns what a peer's events called saved.
func (p *process) savedChunks() (chunks []int64) {
	for line := range bytes.Lines(p.output()) {
		var e node.Event
		json.Unmarshal(line, &e)
		for _, r := range e.Ranges {
			for chunk := r[0]; chunk < r[1]; chunk++ {
				chunks = append(chunks, chunk)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(chunks)))
}

func TestWhichRuleHashedPartsAllow(t *testing.T) {
	t.Parallel()
	with := func(o object, change func(*object)) object { change(&o); return o }
	small := object{data: randomBytes("small", 3000), sha256: true}
	for name, c := range map[string]struct {
		bucket      bucket
		flags, rule string
	}{
		"one object":         {bucket{"a": hashed("a", 80)}, "", "seal"},
		"pages of parts":     {bucket{"a": hashed("a", 1001)}, "", "seal"},
		"a tree":             {bucket{"a": hashed("a", 80), "b": hashed("b", 2), "c": small, "empty": {}}, "", "seal"},
		"a hash besides":     {bucket{"a": hashed("a", 80)}, "--checksums SUMS", "seal"},
		"few parts":          {bucket{"a": hashed("a", 7)}, "", "checksum"},
		"few parts, pinned":  {bucket{"a": hashed("a", 7)}, "--rule seal", "seal"},
		"checksum, pinned":   {bucket{"a": hashed("a", 80)}, "--rule checksum", "checksum"},
		"no hash of a part":  {bucket{"a": with(hashed("a", 80), func(o *object) { o.terse = true })}, "", "checksum"},
		"an unhashed file":   {bucket{"a": hashed("a", 80), "b": {data: small.data}}, "", "checksum"},
		"a large whole file": {bucket{"a": hashed("a", 80), "b": with(hashed("b", 2), func(o *object) { o.parts = nil })}, "", "checksum"},
		"uneven in the middle": {bucket{"a": with(hashed("a", 80), func(o *object) {
			o.parts[5], o.parts[50] = partSize-1, partSize+1
		})}, "", "checksum"},
		"uneven, and no hash of a part": {bucket{"a": with(hashed("a", 80), func(o *object) {
			o.parts[5], o.parts[50], o.terse = partSize-1, partSize+1, true
		})}, "", "checksum"},
		"no hashes": {bucket{"a": with(hashed("a", 80), func(o *object) { o.sha256 = false })}, "", "quorum"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 8)
			c.bucket.keepTruth(s)
			sums := filepath.Join(s.dir, "sums")
			check(t, os.WriteFile(sums, fmt.Appendf(nil, "%x  a\n", sha256.Sum256(c.bucket["a"].data)), 0o644))
			args := strings.Fields("s3://vault/ " + strings.ReplaceAll(c.flags, "SUMS", sums))
			m := s.getFrom(c.bucket, s.names, append(args, "--patience", "1h")...)
			s.exact(s.names)

			var chunks int64
			for _, o := range c.bucket {
				chunks += int64(len(o.data)+chunkSize-1) / chunkSize
			}
			for _, p := range s.peers {
				p.await(t, `"rule":"`+c.rule, 1)
				if saved := p.savedChunks(); int64(len(saved)) != chunks || saved[chunks-1] != chunks-1 {
					t.Errorf("of %d chunks, %s calls these saved: %v", chunks, p.log, saved)
				}
			}
			p := s.plan(c.bucket, append(args, "--chunk-size", fmt.Sprint(chunkSize))...)
			got, _ := m.total()
			want := p.Chosen().Quiet.Bill
			near := func(got, want int64) bool { return got >= want && got <= want+want/10 } // a starved peer may ask again
			if string(p.Rule) != c.rule || !near(got.Lists, want.Lists) || !near(got.Asks, want.Asks) || c.rule == "seal" && !near(got.Reads, want.Reads) {
				t.Errorf("the plan was %s and %+v, and the bill is %+v", p.Rule, want, got)
			}
		})
	}
}

func TestAPeerThatMayNotListPartsIsInTheSameJob(t *testing.T) {
	t.Parallel()
	s, b := newSite(t, 3), bucket{"a": hashed("a", 30)}
	b.keepTruth(s)
	denying := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("attributes") {
			w.WriteHeader(http.StatusForbidden)
		} else {
			b.ServeHTTP(w, r)
		}
	})
	s.getFrom(b, s.names[1:], "s3://vault/", "--patience", "1h")
	s.getFrom(denying, s.names[:1], "s3://vault/", "--patience", "1h")
	s.exact(s.names)
	s.peers["p0"].await(t, "allow s3:GetObjectAttributes", 1)
}

func TestASecondNightReadsOnlyTheChangedParts(t *testing.T) {
	t.Parallel()
	s, first, second := newSite(t, 4), hashed("a", 40), hashed("a", 40)
	second.data[7*partSize]++
	second.data[30*partSize+5]++
	for night, c := range []struct {
		object object
		bytes  int
	}{{first, len(first.data)}, {first, 0}, {second, 2 * partSize}} {
		b := bucket{"a": c.object}
		b.keepTruth(s)
		m := s.getFrom(b, s.names, "s3://vault/", "--patience", "1h", "--linger", "1h")
		s.exact(s.names)
		for _, p := range s.peers {
			p.kill()
		}
		if _, read := m.total(); read != int64(c.bytes) {
			t.Errorf("run %d read %d bytes, not %d", night, read, c.bytes)
		}
		s.run("verify", "out/p0")
	}
}

// The same bytes are uploaded again with hashes, and then a part changes.
func TestAgentsFollowAnObjectThatGainsHashes(t *testing.T) {
	t.Parallel()
	s, plain, changed := newSite(t, 3), hashed("a", 30), hashed("a", 30)
	plain.sha256 = false
	changed.data[9*partSize]++
	var now atomic.Value
	m := meter{}
	for night, o := range []object{plain, hashed("a", 30), changed} {
		b := bucket{"a": o}
		b.keepTruth(s)
		_, before := m.total()
		now.Store(b)
		for _, name := range s.names {
			if night == 0 {
				m.through(s, name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { now.Load().(bucket).ServeHTTP(w, r) }))
				s.start(name, append([]string{"agent", "s3://vault/", "--every", "100ms", "--settle", "0s", "--patience", "1h"}, lying...)...)
			}
		}
		for _, p := range s.peers {
			p.await(t, `"switched"`, night+1)
		}
		s.reach(s.names)
		if _, after := m.total(); night > 0 && after-before != int64(night-1)*partSize {
			t.Errorf("night %d read %d bytes", night, after-before)
		}
	}
	s.peers["p0"].await(t, `(?s)"rule":"quorum".*"rule":"seal"`, 1)
}

func TestAKilledPeerDoesNotReadItsSavedPartsAgain(t *testing.T) {
	t.Parallel()
	s, b := newSite(t, 1), bucket{"a": hashed("a", 40)}
	b.keepTruth(s)
	var reads atomic.Int64
	s.getFrom(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" && reads.Add(1) > 20 {
			<-r.Context().Done()
		}
		b.ServeHTTP(w, r)
	}), s.names, "s3://vault/")
	p := s.peers["p0"]
	until(func() bool { return len(p.savedChunks()) > 70 })
	p.kill()
	saved := len(p.savedChunks())
	m := s.getFrom(b, s.names, "s3://vault/")
	s.exact(s.names)
	if _, read := m.total(); saved <= 70 || read > int64(len(b["a"].data)-saved*chunkSize) {
		t.Errorf("with %d chunks saved, it read %d bytes", saved, read)
	}
}

// The object is replaced at each of a peer's first requests in turn, and then in mid-read.
func TestAnObjectThatIsReplacedIsNeverBlended(t *testing.T) {
	t.Parallel()
	before, after := bucket{"a": hashed("before", 30)}, bucket{"a": hashed("after", 30)}
	for _, moment := range []int64{1, 2, 3, 4, 5, 15} {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1)
			var requests atomic.Int64
			store := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				map[bool]bucket{false: before, true: after}[requests.Add(1) > moment].ServeHTTP(w, r)
			})
			s.getFrom(store, s.names, "s3://vault/a")
			if p := s.peers["p0"]; until(p.gone) && !p.cmd.ProcessState.Success() {
				p.await(t, "run again to sync the new version", 1)
				s.getFrom(store, s.names, "s3://vault/a")
			}
			if s.allExit(s.names); !s.holds("p0", after["a"].data) {
				t.Error("the copy is not the new object")
			}
		})
	}
}

func TestAPartThatFailsEveryReader(t *testing.T) {
	t.Parallel()
	s, o := newSite(t, 4), hashed("a", 40)
	o.wrongly = true
	s.getFrom(bucket{"a": o}, s.names, "s3://vault/a", "--patience", "2s")
	s.refuse(s.names)
}

var (
	partPeers   = flag.Int("part-peers", 8, "the size of the fleet in TestLiarsOnARealStore, of which three in eight lie")
	partAttacks = flag.String("part-attacks", "dissent,withhold forge-all", "its attacks, as for 'mete-lab adversary'")
)

var labProgram = sync.OnceValues(func() (string, error) {
	self, err := exec.LookPath("mete") // whose folder is removed after the tests
	if err != nil {
		return "", err
	}
	path := self + "-lab"
	return path, exec.Command("go", "build", "-o", path, "../mete-lab").Run()
})

// awscli uploads ten parts for each peer. MinIO gives their hashes, and versitygw only the hash of those.
func TestLiarsOnARealStore(t *testing.T) {
	t.Parallel()
	for program, rule := range map[string]string{"minio": "seal", "versitygw": "checksum"} {
		t.Run(program, func(t *testing.T) {
			s := newSite(t, *partPeers)
			store := proxyTo(s.startS3(program))
			size := 10 * len(s.names) * (8 << 20)
			s.put("ref", size, "")
			s.shell("aws s3 cp --checksum-algorithm SHA256 %s/ref s3://vault/", s.data)
			s.data = filepath.Join(s.data, "ref")
			liars, honest := s.names[:len(s.names)*3/8], s.names[len(s.names)*3/8:]
			share := float64(size) / float64(len(honest))

			for attacks := range strings.FieldsSeq(*partAttacks) {
				check(t, os.RemoveAll(filepath.Join(s.dir, "out")))
				args := []string{"s3://vault/ref", "--chunk-size", "10000", "--seed", attacks}
				adversary := s.startLiars(store, liars, strings.Split(attacks, ","), args)
				m := s.getFrom(store, honest, args...)
				s.exact(honest)
				worst := 0.0
				for _, name := range honest {
					s.peers[name].await(t, `"rule":"`+rule, 1)
					s.peers[name].kill()
					worst = max(worst, float64(m[name].bytes.Load())/share)
				}
				adversary.kill()
				_, read := m.total()
				t.Logf("%s: the worst peer read %.2f shares, and the fleet %.2f copies", attacks, worst, float64(read)/float64(size))
				if rule == "seal" && worst > 2 {
					t.Error("that is over 2 shares")
				}
			}
		})
	}
}

// MinIO's listing does not show that the small files have hashes too.
func TestATreeOnARealStore(t *testing.T) {
	t.Parallel()
	for program, rule := range map[string]string{"minio": "seal", "versitygw": "checksum"} {
		t.Run(program, func(t *testing.T) {
			s := newSite(t, 3)
			store := proxyTo(s.startS3(program))
			for name, size := range map[string]int{"large": 30_000_000, "one part": 8 << 20, "sub/small": 1000} {
				s.put(name, size, "")
			}
			s.shell("aws s3 sync --checksum-algorithm SHA256 %s s3://vault/tree", s.data)
			m := s.getFrom(store, s.names, "s3://vault/tree/", "--patience", "1h")
			s.exact(s.names)
			s.peers["p0"].await(t, `"rule":"`+rule, 1)
			if _, read := m.total(); read > 39_000_000 {
				t.Errorf("%d bytes were read", read)
			}
		})
	}
}

// startLiars has one process play them all, and waits until it has the data.
func (s *site) startLiars(store http.Handler, names, attacks, args []string) *process {
	program, err := labProgram()
	check(s, err)
	var plot lab.Plot
	for _, name := range names {
		plot.Liars = append(plot.Liars, lab.Plotter{Key: "keys/" + name + ".key", Attacks: attacks})
	}
	text, err := json.Marshal(plot)
	check(s, err)
	meter{}.through(s, "", store)
	cmd := s.command(program, slices.Concat([]string{"adversary"}, peerArgs(names[0]), args, lying)...)
	cmd.Stdin = bytes.NewReader(text)
	p := launch(s, s.dir, "adversary", cmd)
	s.Cleanup(p.kill)
	p.await(s, "(?m)^"+lab.Ready+"$", 1)
	return p
}
