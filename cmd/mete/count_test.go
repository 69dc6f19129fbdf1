package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/node"
)

// These tests are of where a count of reads begins and ends; see internal/node/night.go.

// readsAtDone returns the count that a process first said done with.
func readsAtDone(t testing.TB, p *process) int64 {
	t.Helper()
	for line := range bytes.Lines(p.output()) {
		if e := new(node.Event); json.Unmarshal(line, e) == nil && e.Event == "done" {
			return e.Reads
		}
	}
	t.Fatalf("it never said done:\n%s", p.output())
	return 0
}

func TestChecksOfTheSealBetweenNightsAreInNoCount(t *testing.T) {
	const ceiling = 6
	limit := fmt.Sprint("--max-reads=", ceiling)
	release := func(s *webServer, night string) {
		s.publish("genome", randomBytes(night, chunkSize))
		s.sealUnderOneETag()
	}
	t.Run("get", func(t *testing.T) {
		s := newWebServer(t, 1)
		release(s, "monday")
		first := readsAtDone(t, s.getAlone(0, s.url, limit))
		for range ceiling {
			if again := readsAtDone(t, s.getAlone(0, s.url, limit)); again != first {
				t.Fatalf("with nothing new the count went from %d to %d", first, again)
			}
		}
	})
	t.Run("agent", func(t *testing.T) {
		s := newWebServer(t, 1)
		release(s, "monday")
		agent := s.startAgent(limit, "--every=1h") // checks in the midst of a night would count
		first := s.reach(s.names)
		agent.kill()
		var checks atomic.Int64
		s.spoil.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".mete.seal") {
				checks.Add(1)
			}
			return false
		}))
		agent = s.startAgent(limit, "--every=5ms")
		if !until(func() bool { return checks.Load() > 2*ceiling }) {
			t.Fatalf("it stopped checking after %d:\n%s", checks.Load(), agent.output())
		}
		agent.kill()
		release(s, "tuesday")
		s.startAgent(limit, "--every=1h")
		s.reach(s.names, first)
	})
}

func TestRerunsOfAFinishedJobDoNotPassTheCeiling(t *testing.T) {
	const ceiling = 6
	s := newWebServer(t, 1)
	s.publish("genome", randomBytes("monday", chunkSize))
	s.sealUnderOneETag()
	var reads atomic.Int64 // each is of one chunk or more
	s.spoil.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Path != "/" {
			reads.Add(1)
		}
		return false
	}))
	for range ceiling + 1 {
		s.getAlone(0, s.url, fmt.Sprint("--max-reads=", ceiling))
	}
	var broken error
	if reads.Load() > ceiling {
		broken = fmt.Errorf("one job was billed for %d reads, under a ceiling of %d", reads.Load(), ceiling)
	}
	knownbug.Expect(t, "rerun-passes-max-reads", broken)
}

func TestWhatWasReadOfAnEarlierReleasesSealIsNotHeldAgainstTheNext(t *testing.T) {
	s := newShop(t)
	for night := range 3 { // each gets no further than its trailer
		s.set("notes", text(fmt.Sprint(night), 1))
		s.seal()
		s.begin("get", "--rule=direct", "--max-reads=2").await(s, "the seal's table would take", 1)
		s.stop()
	}
}

func TestAReleaseThatOnlyRemovesAFileBeginsANewCount(t *testing.T) {
	forGetAndAgent(t, func(s *shop, command string) {
		s.seal()
		s.begin(command, "--max-reads=21").await(s, "raise --max-reads", 1)
		s.stop()
		s.begin(command, "--max-reads=5").await(s, "raise --max-reads", 1) // so that not a chunk is to spare
		s.stop()
		s.with(func() { delete(s.files, "big") })
		s.forgetSaved()
		s.seal()
		s.finish(command, "--max-reads=10")
	})
}

func TestAGuestHasItsOwnCountUntilItIsDone(t *testing.T) {
	forGetAndAgent(t, func(s *shop, command string) {
		big := filepath.Join(s.out(), "big")
		if command == "agent" {
			big = filepath.Join(s.out(), "current", "big")
		}
		lose := func() {
			check(s, os.Chmod(filepath.Dir(big), 0o755))
			check(s, os.Remove(big))
			s.forgetSaved()
		}
		for _, seed := range []string{"1", "2", "1", "3"} {
			if got := readsAtDone(s, s.finish(command, "--seed="+seed)); got > bigChunks+1 {
				s.Fatalf("under seed %s it counts %d reads", seed, got)
			}
			lose()
		}
		const ceiling = 100
		before := s.bill()
		for _, seed := range []string{"4", "4", "5"} {
			s.begin(command, "--seed="+seed, fmt.Sprint("--max-reads=", ceiling)).await(s, "raise --max-reads", 1)
			if s.stop(); s.bill() == before || s.bill() > before+ceiling {
				s.Fatalf("under seed %s the night has read %d chunks", seed, s.bill()-before)
			}
		}
	})
}

// A peer that is at its ceiling can't pay for a late seal's trailer, and so never meets that job. This one can.
func TestTheJobOfALateSealGoesOnWithTheCount(t *testing.T) {
	for _, first := range []string{"the first night", "a guest's night"} {
		t.Run(first, func(t *testing.T) {
			forGetAndAgent(t, func(s *shop, command string) {
				if first == "a guest's night" {
					s.finish(command, "--seed=earlier")
					big := filepath.Join(s.out(), map[string]string{"agent": "current"}[command], "big")
					check(s, os.Chmod(filepath.Dir(big), 0o755))
					check(s, os.Remove(big))
				}
				before := s.bill()
				s.begin(command, "--max-reads=100").await(s, "raise --max-reads", 1)
				s.stop()
				unsealed := s.bill()
				s.seal()
				s.begin(command, "--max-reads=150").await(s, `"waiting".*raise --max-reads`, 1)
				if s.stop(); s.bill() == unsealed || s.bill() > before+150 {
					s.Fatalf("%d chunks were read before the seal, and %d in all", unsealed-before, s.bill()-before)
				}
			})
		})
	}
}
