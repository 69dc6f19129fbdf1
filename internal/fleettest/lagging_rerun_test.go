package fleettest

import (
	"net/http"
	"testing"
	"time"
)

// serveLater has the gateway serve its object with these bytes, and with a time an hour after the one that it lists.
func (s *site) serveLater(data []byte) {
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/vault/a" {
			s.serveFile(w, r, data, time.Unix(900_003_610, 0))
		}
		return r.URL.Path == "/vault/a"
	})
}

// overwriteUnlisted overwrites the gateway's object, which is still listed with its old time.
func (s *site) overwriteUnlisted() {
	friday := Chunks(rewrittenChunks, "friday")
	s.writes.Store(0)
	s.put("a", friday)
	s.serveLater(friday)
}

func TestARerunUnderALaggingListingKeepsNoOldPieces(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get", "--skip-weak-checksums", "--max-reads", "100")
		p.Await("raise --max-reads")
		p.Stop()
		s.overwriteUnlisted()
		s.start(p, "get", "--skip-weak-checksums")
		p.AwaitDone()
	})
}

func TestALateMemberUnderALaggingListingTakesNoOldPieces(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		s, early, late := newGateway(f), f.Peers[0], f.Peers[1]
		s.start(early, "get", "--skip-weak-checksums").Await(`"waiting"`)
		s.overwriteUnlisted()
		if s.start(late, "get", "--skip-weak-checksums").Await(DoneEvent + `|"mismatch"`); late.Count(DoneEvent) > 0 {
			f.Error("it is done with pieces of both versions")
		}
	})
}

func TestALaggingListingDoesNotExcuseAFirstRead(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newGateway(f)
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" {
				s.serveFile(w, r, Chunks(rewrittenChunks, "friday"), time.Unix(900_003_610, 0))
			}
			return r.Header.Get("Range") != ""
		})
		s.start(f.Peers[0], "get", "--skip-weak-checksums")
		f.Peers[0].AwaitFailure("written again")
	})
}

func TestAStoreThatListsOtherTimesNeedsNoSums(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		s := newGateway(f)
		s.serveLater(s.uploaded)
		s.startAll("get", "--skip-weak-checksums")
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
		before := s.sent.Load()
		s.startAll("get", "--skip-weak-checksums")
		if f.Peers.AwaitExit(0); s.sent.Load() > before {
			f.Error("the unchanged object was read again")
		}
	})
}
