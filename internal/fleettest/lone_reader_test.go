package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"mete/internal/knownbug"
	"mete/internal/testsize"
)

// A loneReader is a fleet in which one node, which is on no roster, reads a mirror at another URL, which has the same bytes under other times.
type loneReader struct {
	lone   *Peer
	others Peers
	start  func(command string, nodes ...*Peer)
	// release lets the reads of the others through, and loneGap is how long each read of the lone node takes.
	release func()
	loneGap time.Duration
}

// newLoneReader has the node at index at read that mirror. With a roster, the last node is a follower.
func newLoneReader(f *Fleet, at int, flags ...string) *loneReader {
	data, nodes := Chunks(60, "ref"), f.Peers
	if len(nodes) == 0 {
		nodes, flags = f.Joiners(5), append(flags, "--members=5")
	} else {
		nodes = slices.Concat(nodes, f.Followers(1))
	}
	flags = append(flags, "--checksums", f.WriteFile("SHA256SUMS", fmt.Appendf(nil, "%x  ref\n", sha256.Sum256(data))), "--beta=0.3", "--canonical", "http://"+VaultHost+"/ref")
	held := make(chan struct{})
	r := &loneReader{lone: nodes[at], others: slices.Delete(slices.Clone(nodes), at, at+1), release: func() { close(held) }}
	r.start = func(command string, nodes ...*Peer) {
		for _, p := range nodes {
			p.Start(command, "http://"+VaultHost+map[bool]string{true: "/mirror"}[p == r.lone]+"/ref", flags...)
		}
	}
	f.Vault.Put("", data)
	s := &site{Fleet: f, dialect: asNginx}
	f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, _ http.Handler) {
		reads := req.Method == http.MethodGet && req.Header.Get("Range") != "bytes=0-0"
		switch req.URL.Path {
		default:
			http.NotFound(w, req)
		case "/mirror/ref":
			if reads {
				time.Sleep(r.loneGap)
			}
			s.serveFile(w, req, data, time.Unix(800_000_000, 0))
		case "/ref":
			if reads {
				select {
				case <-held:
				case <-req.Context().Done():
				}
			}
			s.serveFile(w, req, data, time.Unix(900_000_000, 0))
		}
	})
	return r
}

// meet starts all the nodes, and lets the others read once the lone one has met them.
func (r *loneReader) meet(command string) {
	r.start("get", r.others...)
	r.start(command, r.lone)
	r.lone.Await("have the same hashes")
	r.release()
}

func TestFinishedGetsStayForTheLoneReaderOfAMirror(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		roster, at int
		command    string
		faults     string
		gap        time.Duration
	}{
		"no roster":              {0, 4, "get", "crash", 0},
		"it is the node to join": {0, 0, "get", "crash", 0},
		"it is an agent":         {0, 4, "agent", "crash", 0},
		"its mirror is slow":     {0, 4, "get", "crash", 20 * time.Second},
		"it follows a roster":    {4, 4, "get", "crash", 0},
		"peers may lie":          {4, 4, "get", "byzantine", 0},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "no roster" {
				testsize.Sample(t, 3)
			}
			Run(t, c.roster, func(f *Fleet) {
				r := newLoneReader(f, c.at, "--faults", c.faults)
				r.loneGap = c.gap
				if r.meet(c.command); c.command == "agent" {
					r.lone.AwaitCurrent()
				} else {
					r.lone.AwaitDone()
					r.lone.AwaitExit(0)
				}
				r.others.AwaitExit(0)
			})
		})
	}
}

func TestFinishedGetsLeaveOnceTheLoneReaderOfAMirrorHasGone(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r := newLoneReader(f, 4, "--faults", "crash")
		r.meet("get")
		r.lone.Stop()
		r.others.AwaitDone()
		r.others.AwaitExit(0)
	})
}

func TestFinishedGetsStayForALoneReaderThatIsPaused(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r := newLoneReader(f, 4, "--faults", "crash")
		r.meet("get")
		f.Net.Pause(r.lone.Name)
		r.others.AwaitDone()
		time.Sleep(2 * time.Minute)
		f.Net.Heal()
		r.lone.AwaitDone()
		r.lone.AwaitExit(0)
		r.others.AwaitExit(0)
	})
}

// changeFinishedOutputs has the lone reader call and stop, and then changes each member's output once that is done. It says how the members fell short.
func changeFinishedOutputs(f *Fleet, change func(out string) error) error {
	r := newLoneReader(f, 4, "--faults", "crash")
	r.meet("get")
	r.lone.Stop()
	r.others.Await(DoneEvent)
	for _, p := range r.others {
		f.Must(change(p.Out))
	}
	for _, p := range r.others {
		if !Until(p.Exited) {
			return fmt.Errorf("%s never exits", p.Name)
		} else if p.Count("lost part of the output") > 0 {
			return fmt.Errorf("%s fails after done, in a job that no other node needs", p.Name)
		}
	}
	r.others.AwaitExit(0)
	return nil
}

func TestAFinishedGetWhoseOutputHasMovedJoinsNoUnitedJob(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Must(changeFinishedOutputs(f, func(out string) error { return os.Rename(out, out+".moved") }))
	})
}

func TestAFinishedGetWhoseOutputWasEditedJoinsNoUnitedJob(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		broken := changeFinishedOutputs(f, func(out string) error { return os.WriteFile(out, Chunks(60, "mine"), 0o644) })
		knownbug.Expect(f.T, "united-get-refetches-moved-output", broken)
	})
}
