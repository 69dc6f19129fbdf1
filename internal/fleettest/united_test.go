package fleettest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/testsize"
)

// serveTwoMirrors gives each half of the fleet a mirror. The second, which followers read too, was filled at another time, with these bytes.
func serveTwoMirrors(f *Fleet, first, second []byte, filled int64) *site {
	f.Vault.Put("", first)
	s := &site{Fleet: f, dialect: asNginx}
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if reader, _, _ := r.BasicAuth(); r.URL.Path != "/ref" {
			http.NotFound(w, r)
		} else if slices.Index(f.Peers.Names(), reader)%2 == 0 {
			s.serveFile(w, r, first, time.Unix(900_000_000, 0))
		} else {
			s.serveFile(w, r, second, time.Unix(filled, 0))
		}
	})
	return s
}

func getFromMirrors(peers Peers, data []byte, flags ...string) {
	for _, p := range peers {
		p.Start("get", "http://"+p.Name+":x@"+VaultHost+"/ref", append([]string{hashFlag(data), "--beta=0.3"}, flags...)...)
	}
}

func TestAFleetThatItsMirrorsSplitUnitesUnderItsHashes(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		data := Chunks(60, "ref")
		s, nodes := serveTwoMirrors(f, data, data, 800_000_000), slices.Concat(f.Peers, f.Followers(1))
		getFromMirrors(nodes[1:], data)
		nodes[1:].AwaitDone()
		getFromMirrors(nodes[:1], data) // a late member
		nodes.AwaitDone()
		nodes.AwaitExit(0)
		if sent := s.sent.Load(); sent > 3*int64(len(data)) {
			f.Errorf("the fleet read %d bytes", sent)
		}
		s.readsChunks(0, func() {
			getFromMirrors(nodes, data)
			nodes.AwaitExit(0)
		})
	})
}

func TestAFleetThatUnitedWithALaggingMirrorFinishesOnceThatCatchesUp(t *testing.T) {
	t.Parallel()
	for name, filled := range map[string]int64{"keeps times": 900_000_000, "keeps none": 900_000_600} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				data := Chunks(60, "new")
				serveTwoMirrors(f, data, Chunks(60, "old"), 800_000_000)
				getFromMirrors(f.Peers, data)
				f.Peers.Await(DoneEvent + `|"failed"`)
				for _, p := range f.Peers {
					p.Stop()
				}
				serveTwoMirrors(f, data, data, filled)
				getFromMirrors(f.Peers, data)
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
			})
		})
	}
}

// A follower joins the united job after its own mirror has moved on, and so gets bytes that its ETag does not name.
func TestAUnitedCopyIsNotBelievedWithoutItsHash(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		data, next, late := Chunks(60, "ref"), Chunks(60, "next"), f.Followers(1)[0]
		serveTwoMirrors(f, data, data, 800_000_000)
		getFromMirrors(f.Peers[1:], data)
		f.Peers[1:].AwaitDone()
		serveTwoMirrors(f, next, next, 800_000_600)
		getFromMirrors(Peers{late}, data)
		late.AwaitExit(0)
		for _, p := range f.Peers[1:] {
			p.Stop()
		}
		late.Start("get", "http://"+late.Name+":x@"+VaultHost+"/ref", "--trust-mtime", "--beta=0.3", "--overdraft=100")
		late.AwaitDone()
	})
}

func TestAUnitedFleetPartsNoPeerOnceItsMirrorsAgree(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(60, "ref")
		for _, filled := range []int64{800_000_000, 900_000_000} {
			serveTwoMirrors(f, data, data, filled)
			getFromMirrors(f.Peers, data)
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
		}
	})
}

func TestAMemberOfAUnitedFleetThatHasLeftExitsWhenItIsRunAgain(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		t.Run(faults, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				data := Chunks(60, "ref")
				s := serveTwoMirrors(f, data, data, 800_000_000)
				getFromMirrors(f.Peers, data, "--faults", faults)
				f.Peers.AwaitExit(0)
				s.readsChunks(0, func() {
					for range 2 {
						getFromMirrors(f.Peers[:1], data, "--faults", faults)
						f.Peers[0].AwaitDone()
						f.Peers[0].AwaitExit(0)
					}
				})
			})
		})
	}
}

// e4c7020e wrote no such note, and a kill can lose the last of it.
func TestAMemberOfAUnitedFleetExitsWhenItIsRunAgainWithoutItsNote(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data, p := Chunks(60, "ref"), f.Peers[0]
		serveTwoMirrors(f, data, data, 800_000_000)
		getFromMirrors(f.Peers, data)
		f.Peers.AwaitExit(0)
		f.Must(os.Remove(state.United.In(state.Dir(p.Out))))
		getFromMirrors(f.Peers[:1], data)
		var broken error
		if p.AwaitDone(); !Until(p.Exited) {
			broken = errors.New("it stays for members that have left")
		}
		knownbug.Expect(f, "united-rerun-never-exits", broken)
	})
}

func TestAMemberThatFinishedAUnitedJobStaysForOneThatNeverDid(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveTwoMirrors(f, data, data, 800_000_000)
		getFromMirrors(f.Peers[1:], data)
		f.Peers[1:].AwaitDone()
		time.Sleep(time.Minute)
		for _, p := range f.Peers[1:] {
			p.Kill()
		}
		getFromMirrors(f.Peers[1:2], data)
		if time.Sleep(3 * time.Minute); f.Peers[1].Exited() {
			f.Fatalf("it has left before the last member came")
		}
		getFromMirrors(f.Peers[:1], data)
		f.Peers[0].AwaitDone()
		f.Peers[1].AwaitExit(0)
	})
}

func TestAWipedPeerHoldsNoUnitedFleet(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveTwoMirrors(f, data, data, 800_000_000)
		getFromMirrors(f.Peers, data)
		f.Peers.AwaitExit(0)
		f.Peers[0].Out += "-new"
		for _, readers := range []Peers{{f.Peers[0], f.Peers[2]}, {f.Peers[1], f.Peers[3]}} {
			getFromMirrors(readers, data)
			readers.AwaitDone()
		}
		f.Peers.AwaitExit(0)
	})
}

// serveOwnMirrors gives each node the mirror that was filled at filled(i), with the bytes that it has then.
func serveOwnMirrors(f *Fleet, nodes Peers, data []byte, mirror func(i int) (filled int64, data []byte)) *site {
	f.Vault.Put("", data)
	s := &site{Fleet: f, dialect: asNginx}
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if reader, _, _ := r.BasicAuth(); r.URL.Path != "/ref" {
			http.NotFound(w, r)
		} else {
			filled, data := mirror(slices.Index(nodes.Names(), reader))
			s.serveFile(w, r, data, time.Unix(800_000_000+filled, 0))
		}
	})
	return s
}

func TestAnyFleetFinishesOnMirrorsWithOtherMtimes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		command         string
		roster          bool
		mirrors, chunks int
	}{
		"a mirror for each get":          {"get", true, 6, 60},
		"a change that each reads alone": {"get", true, 2, 1},
		"agents":                         {"agent", true, 2, 60},
		"gets with no roster":            {"get", false, 2, 60},
		"agents with no roster":          {"agent", false, 3, 60},
	} {
		t.Run(name, func(t *testing.T) {
			testsize.Sample(t, 5)
			Run(t, map[bool]int{true: 6}[c.roster], func(f *Fleet) {
				data, nodes := Chunks(c.chunks, "ref"), f.Peers
				flags := []string{"--checksums", f.WriteFile("SHA256SUMS", fmt.Appendf(nil, "%x  ref\n", sha256.Sum256(data))), "--beta=0.3"}
				if !c.roster {
					nodes, flags = f.Joiners(6), append(flags, "--members=6")
				}
				s := serveOwnMirrors(f, nodes, data, func(i int) (int64, []byte) { return int64(i % c.mirrors), data })
				for _, p := range nodes {
					p.Start(c.command, "http://"+p.Name+":x@"+VaultHost+"/ref", flags...)
				}
				if c.command == "agent" {
					nodes.AwaitCurrent()
				} else {
					nodes.AwaitDone()
					nodes.AwaitExit(0)
				}
				if sent := s.sent.Load(); sent > int64(max(c.mirrors, 3)*len(data)) {
					f.Errorf("the fleet read %d bytes", sent)
				}
			})
		})
	}
}

// The late members meet the united job, and so take pieces from the mirror that is behind.
func TestAMirrorThatIsBehindFailsNoReaderOfAnotherInTheUnitedJob(t *testing.T) {
	Run(t, 7, func(f *Fleet) {
		data, old := Chunks(140, "new"), Chunks(140, "old")
		serveOwnMirrors(f, f.Peers, data, func(i int) (int64, []byte) {
			if i < 2 {
				return 0, old
			}
			return 1, data
		})
		getFromMirrors(f.Peers[:3], data)
		f.Peers[:3].Await("joining their readers in one job")
		getFromMirrors(f.Peers[3:], data)
		f.Peers[2:].AwaitDone()
		f.Peers[:2].Await(DoneEvent + `|"failed"`)
	})
}
