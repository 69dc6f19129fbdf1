package fleettest

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
)

func TestOneOddAnswerEndsNoGet(t *testing.T) {
	t.Parallel()
	for _, message := range []string{"denied access", "ignores range requests"} {
		t.Run(message, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, reads := newSite(f, asNginx), new(atomic.Int64)
				s.put("a", Chunks(300, "a"))
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if r.Header.Get("Range") == "" || reads.Add(1) != 2 {
						return false
					}
					if r.Header.Del("Range"); message == "denied access" {
						w.WriteHeader(http.StatusForbidden)
					}
					return message == "denied access"
				})
				s.start(f.Peers[0], "get", "--trust-mtime")
				f.Peers[0].AwaitDone()
			})
		})
	}
}

func TestOneSmallObjectMayBeListedWithAnotherTime(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		for _, peers := range []int{1, 5} {
			t.Run(fmt.Sprint(command, peers), func(t *testing.T) {
				Run(t, peers, func(f *Fleet) {
					s, data := newSite(f, asS3), Chunks(1, "a")
					s.put("a", data)
					for n := range 20 {
						s.put(fmt.Sprint("larger", n), Chunks(20, fmt.Sprint(n)))
					}
					s.serveLater(data)
					if s.startAll(command, "--skip-weak-checksums"); command == "get" {
						f.Peers.AwaitDone()
					} else {
						f.Peers.AwaitCurrent()
					}
				})
			})
		}
	}
}

func TestLeavingOutTheHashesOfAUnitedCopyCostsNoReads(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveTwoMirrors(f, data, data, 800_000_000)
		getFromMirrors(f.Peers, data)
		f.Peers.AwaitExit(0)
		s, p := serveTwoMirrors(f, data, data, 800_000_000), f.Peers[0]
		p.Start("get", "http://"+p.Name+":x@"+VaultHost+"/ref", "--trust-mtime", "--beta=0.3").Await(DoneEvent + `|"waiting"`)
		var broken error
		if s.sent.Load() > 0 {
			broken = errors.New("it reads its unchanged file again")
		} else if p.Count(DoneEvent) == 0 { // Its own earlier reads happen to be all that it may read.
			broken = errors.New("it waits to fetch again what its peer had read")
		}
		knownbug.Expect(f.T, "united-copy-is-rebought", broken)
	})
}
