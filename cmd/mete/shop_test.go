package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mete/internal/event"

	"mete/internal/knownbug"
)

// A shop is a site of one peer, with a vault that knows which chunks it has served, and which the peer had
// called saved by then. Its ETags follow from the bytes alone, so that recorded state stays good.
type shop struct {
	*site
	url     string // of the tree
	program string // to run as the peer, if not this build
	servers []*drainable

	mu     sync.Mutex
	files  map[string][]byte
	etags  map[string]string // for files that are not to have their own
	budget int               // chunks until reads are refused; negative refuses none
	served int               // chunks of data, in all
	saved  map[int]bool      // chunks of "big", which comes first in the tree
	again  int               // of those, that were served
}

const bigChunks = 400

// text is data that packs well, in which no two chunks are alike.
func text(seed string, chunks int) (data []byte) {
	for n := range chunks {
		data = fmt.Appendf(data, "%-*s", chunkSize, fmt.Sprint(seed, n))
	}
	return data
}

func newShop(t *testing.T) *shop {
	t.Parallel()
	s := &shop{site: newSite(t, 1), etags: map[string]string{}, budget: -1, saved: map[int]bool{},
		files: map[string][]byte{"big": text("big", bigChunks), "notes": []byte("one\n")}}
	s.url = s.host() + "/ref/"
	return s
}

// host serves the shop's files at one more address.
func (s *shop) host() string {
	server := startDrainable(s)
	s.Cleanup(server.stop)
	s.servers = append(s.servers, server)
	return server.URL
}

// with changes or looks at the vault.
func (s *shop) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *shop) set(name string, data []byte) { s.with(func() { s.files[name] = data }) }
func (s *shop) allow(chunks int)             { s.with(func() { s.budget = chunks }) }

func (s *shop) etag(name string) string {
	return cmp.Or(s.etags[name], fmt.Sprintf(`"%.12x"`, sha256.Sum256(s.files[name])))
}

func (s *shop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/ref/")
	var first, last int
	if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); n == 2 && name != ".mete.seal" {
		if !s.sell(name, first/chunkSize, last/chunkSize+1) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	}
	s.mu.Lock()
	data, ok := s.files[name]
	etag, listing := s.etag(name), []map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		listing = append(listing, map[string]any{"name": name, "type": "file", "size": len(s.files[name]), "etag": s.etag(name)})
	}
	s.mu.Unlock()
	switch {
	case name == "":
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(listing)
	case !ok:
		http.NotFound(w, r)
	default:
		w.Header().Set("ETag", etag)
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
}

func (s *shop) sell(name string, first, end int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.budget >= 0 && s.budget < end-first {
		return false
	}
	s.budget -= end - first
	for chunk := first; chunk < end; chunk++ {
		if s.served++; name == "big" && s.saved[chunk] {
			s.again++
		}
	}
	return true
}

func (s *shop) bill() (served int) {
	s.with(func() { served = s.served })
	return served
}

func (s *shop) seal() {
	s.with(func() { delete(s.files, ".mete.seal") })
	before := s.bill()
	s.run("seal", s.url, "--out", "seal", "--chunk-size", fmt.Sprint(chunkSize), "--piece-size", fmt.Sprint(4*chunkSize))
	sealed, err := os.ReadFile(filepath.Join(s.dir, "seal"))
	check(s, err)
	s.with(func() { s.files[".mete.seal"], s.served = sealed, before })
}

// begin starts "get" or "agent".
func (s *shop) begin(command string, flags ...string) *process {
	if command == "agent" {
		flags = append(flags, "--every=50ms", "--settle=0s")
	} else {
		flags = append(flags, "--linger=0s")
	}
	s.peers["p0"] = spawnProgram(s, cmp.Or(s.program, "mete"), s.dir, "p0", slices.Concat([]string{command, s.url}, flags, peerArgs("p0"))...)
	s.Cleanup(s.peers["p0"].kill)
	return s.peers["p0"]
}

// noteSaved takes the peer's word for what is saved, and returns how many chunks of "big" that is in all.
func (s *shop) noteSaved() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for line := range bytes.Lines(s.peers["p0"].output()) {
		var e event.Event
		if json.Unmarshal(line, &e) != nil || e.Event != "saved" {
			continue
		}
		for _, r := range e.Ranges {
			for chunk := r[0]; chunk < min(r[1], bigChunks); chunk++ {
				s.saved[int(chunk)] = true
			}
		}
	}
	return len(s.saved)
}

// half leaves a peer running that has saved part of "big", and gets no more.
func (s *shop) half(command string, flags ...string) *process {
	s.allow(bigChunks * 3 / 4)
	p := s.begin(command, flags...)
	if !until(func() bool { return p.gone() || s.noteSaved() >= bigChunks/2 }) || p.gone() {
		s.Fatalf("too little was saved:\n%s", p.output())
	}
	s.allow(0)
	return p
}

// stop ends the peer as an operator would.
func (s *shop) stop() {
	s.peers["p0"].signal(syscall.SIGTERM)
	<-s.peers["p0"].ended
	for _, server := range s.servers {
		server.drain(s)
	}
	s.noteSaved()
}

// finish runs a command to its end, and checks its copy and its bill.
func (s *shop) finish(command string, flags ...string) *process {
	s.Helper()
	s.allow(-1)
	p := s.begin(command, flags...)
	s.finished(command)
	return p
}

func (s *shop) out() string { return filepath.Join(s.dir, "out/p0") }

// finished is finish for a command that is running.
func (s *shop) finished(command string) {
	s.Helper()
	p, out := s.peers["p0"], s.out()
	if s.allow(-1); command == "agent" {
		p.await(s, `"switched"`, 1)
		s.stop()
		out += "/current/"
	} else {
		p.exits(s, 0)
	}
	got := map[string][]byte{}
	check(s, eachFile(out, func(name string, data []byte) { got[strings.TrimPrefix(name, "/")] = data }))
	s.with(func() {
		want := maps.Clone(s.files)
		if delete(want, ".mete.seal"); !maps.EqualFunc(got, want, bytes.Equal) {
			s.Errorf("the copy is wrong, and has %v:\n%s", slices.Sorted(maps.Keys(got)), p.output())
		}
		if s.again > 0 {
			s.Errorf("%d of %d saved chunks were read again:\n%s", s.again, len(s.saved), p.output())
		}
	})
	if bytes.Contains(p.output(), []byte(`"set_aside"`)) {
		s.Errorf("mete's own files were set aside:\n%s", p.output())
	}
	s.noteSaved()
}

// forgetSaved is for when "big" changes, or may rightly be read again.
func (s *shop) forgetSaved() { s.with(func() { clear(s.saved) }) }

func TestAFileThatHasRottedAndChangedUnderItsETagIsBoughtOnce(t *testing.T) {
	s, tuesday := newShop(t), text("tuesday", bigChunks)
	s.with(func() { s.etags["big"] = `"kept"` })
	s.finish("get")
	copy, err := os.OpenFile(filepath.Join(s.out(), "big"), os.O_WRONLY, 0)
	check(t, err)
	_, err = copy.WriteString("rot")
	check(t, errors.Join(err, copy.Close()))
	s.set("big", tuesday)
	replaceFile(t, s.dir, "sums", fmt.Appendf(nil, "%x  big\n", sha256.Sum256(tuesday)))
	before := s.bill()
	if s.getAlone(0, s.url, "--checksums", "sums"); !s.holds("p0/big", tuesday) {
		t.Error("the copy is wrong")
	}
	var broken error
	if bought := s.bill() - before; bought > bigChunks {
		broken = fmt.Errorf("it bought %d chunks of %d", bought, bigChunks)
	}
	knownbug.Expect(t, "rot-and-change-pay-twice", broken)
}
