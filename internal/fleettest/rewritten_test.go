package fleettest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/state"
)

const rewrittenChunks = 384

// newGateway serves one object, whose ETag is that of the bytes that were first put.
func newGateway(f *Fleet) *site {
	s := newSite(f, asS3)
	s.uploaded = Chunks(rewrittenChunks, "monday")
	s.put("a", s.uploaded)
	return s
}

func (s *site) startAll(command string, flags ...string) {
	for _, p := range s.Peers {
		s.start(p, command, flags...)
	}
}

func TestTheSameBytesUploadedAgainCostTheFleetOneCopy(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s := newGateway(f)
		s.startAll("get")
		f.Peers.AwaitExit(0)
		job := f.Peers[0].Events(event.Job)[0].ID
		s.put("a", s.uploaded)
		for _, want := range []int64{rewrittenChunks * ChunkSize, 0} {
			s.sent.Store(0)
			s.startAll("get")
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
			f.Peers.Await(job) // so a mirror, whose times are its own, has this job too
			if got := s.sent.Load(); got != want {
				f.Errorf("the fleet read %d bytes, not %d", got, want)
			}
		}
	})
}

func TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"get", "get with no note", "agent"} {
		t.Run(how, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s := newGateway(f)
				if how == "agent" {
					s.startAll("agent", "--every", "2s", "--settle", "1s")
					f.Peers.AwaitCurrent()
					s.put("a", Chunks(rewrittenChunks, "friday"))
					f.Peers.Await(`"postponed".*written again with other bytes`)
					return
				}
				s.startAll("get")
				f.Peers.AwaitExit(0)
				monday := f.Vault.Sum()
				s.put("a", Chunks(rewrittenChunks, "friday"))
				for _, p := range slices.Concat(f.Peers, f.Peers) {
					if how != "get" {
						f.Must(os.RemoveAll(filepath.Join(state.Dir(p.Out), "note-reread")))
					}
					s.start(p, "get")
					refuses(p, "written again with other bytes", monday)
				}
			})
		})
	}
}

func TestOneRewrittenChunkIsSeenByTheFleet(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s := newGateway(f)
		s.startAll("get")
		f.Peers.AwaitExit(0)
		edited := slices.Clone(s.uploaded)
		edited[100*ChunkSize]++
		s.put("a", edited)
		s.startAll("get")
		f.Peers.Await(DoneEvent + "|written again with other bytes")
		done := slices.DeleteFunc(slices.Clone(f.Peers), func(p *Peer) bool { return p.Count(DoneEvent) == 0 })
		var stale error
		if len(done) == len(f.Peers) {
			f.Fatal("no peer has seen the change")
		} else if len(done) > 0 {
			stale = errors.New("a peer whose share is unchanged says done with the old bytes")
		}
		knownbug.Expect(f.T, "rewritten-object-keeps-old-bytes", stale)
	})
}

func TestASealReusesNoHashOfARewrittenObject(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, out := newGateway(f), filepath.Join(f.Dir, "seal")
		for night, want := range []int64{rewrittenChunks * ChunkSize, 0, rewrittenChunks * ChunkSize} {
			if s.sent.Store(0); night == 2 {
				s.put("a", s.uploaded)
			}
			f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--out", out, "--reuse", out, "--chunk-size", fmt.Sprint(ChunkSize))
			if got := s.sent.Load(); got != want {
				f.Errorf("seal %d read %d bytes, not %d", night, got, want)
			}
		}
	})
}

func TestEachUploadOfTheSameBytesHasItsOwnCeiling(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "agent", "--every", "2s", "--settle", "1s", "--max-reads", fmt.Sprint(rewrittenChunks))
		p.AwaitCurrent()
		for night := 1; night <= 3; night++ {
			s.put("a", s.uploaded)
			p.AwaitCount("nothing has changed|postponed", night)
		}
		if p.Count("postponed") > 0 {
			p.fatalf("is held back by the reads of earlier uploads")
		}
		p.Stop()
		s.put("a", s.uploaded)
		s.sent.Store(0)
		s.start(p, "agent", "--max-reads", "100").Await("past its 100 reads")
		if sent := s.sent.Load(); sent > 100*ChunkSize {
			f.Errorf("it read %d bytes", sent)
		}
	})
}

func TestAFollowerReadsNothingOfAnObjectThatIsUploadedAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, follower := newGateway(f), f.Followers(1)[0]
		s.start(f.Peers[0], "get", "--linger", "1h")
		for range 2 {
			s.start(follower, "get").AwaitExit(0)
			s.put("a", s.uploaded)
		}
		if sent := s.sent.Load(); sent != rewrittenChunks*ChunkSize {
			f.Errorf("the vault sent %d bytes", sent)
		}
	})
}
