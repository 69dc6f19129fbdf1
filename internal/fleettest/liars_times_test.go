package fleettest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// The first member stands for a liar, since it lists a time of writing that the object has for no other.
func TestOneMembersTimesCostNothingWhenATrueListIsDropped(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("lies: ", lies), func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				s, flags := newGateway(f), []string{"--skip-weak-checksums", "--faults", "byzantine", "--beta", "0.25", "--linger", "1h"}
				listed := append([]string{"--checksums", s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(s.uploaded)))}, flags...)
				object, err := os.Stat(s.path("a"))
				f.Must(err)
				if lies {
					f.Must(os.Chtimes(s.path("a"), time.Time{}, object.ModTime().Add(-time.Hour)))
				}
				s.start(f.Peers[0], "get", listed...)
				time.Sleep(5 * time.Second) // of the fleet's own time, in which it lists, and reads its share
				f.Must(os.Chtimes(s.path("a"), time.Time{}, object.ModTime()))
				for _, p := range f.Peers[1:] {
					s.start(p, "get", listed...)
				}
				f.Peers.AwaitDone()
				for _, p := range f.Peers {
					p.Stop()
				}
				s.sent.Store(0)
				s.startAll("get", flags...)
				f.Peers.AwaitDone()
				var broken error
				if sent := s.sent.Load(); sent >= int64(len(s.uploaded)) {
					broken = fmt.Errorf("the fleet read %d bytes again, of a dataset of %d", sent, len(s.uploaded))
				}
				if lies {
					knownbug.Expect(f.T, "liars-times-rebuy-dataset", broken)
				} else {
					f.Must(broken)
				}
			})
		})
	}
}
