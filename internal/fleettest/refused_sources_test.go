package fleettest

import (
	"errors"
	"net/http"
	"os"
	"testing"
)

// refusalOf waits for a get to end. It must either finish, or fail with this message, which is then returned.
func refusalOf(run *Process, message string) error {
	if Until(run.Exited); run.Count(DoneEvent) > 0 {
		return nil
	}
	run.Await(message)
	return errors.New(message)
}

// rsync makes a link before it sends what the link leads to, so a link to nothing may be half an upload.
func TestALinkToNothingIsNoMarker(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asPath)
		s.put("a", Chunks(2, "a"))
		f.Must(os.Symlink("release-42", s.path("READY")))
		s.start(f.Peers[0], "get", "--marker", "READY", "--trust-mtime")
		f.Peers[0].AwaitFailure("lacks its marker.*a link counts only once")
		f.Must(os.Mkdir(s.path("release-42"), 0o755))
		s.start(f.Peers[0], "get", "--marker", "READY", "--trust-mtime").AwaitExit(0)
	})
}

func TestATreeThatChangesIsNotCalledAnOutage(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asS3)
		s.put("a", Chunks(1, "a"))
		s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("list-type") && s.writes.Load() < 4 {
				s.put("a", Chunks(1, "a"))
			}
			return false
		})
		run := s.start(f.Peers[0], "get")
		if run.AwaitExit(0); run.Count("did not answer") > 0 || run.Count("the vault is changing") == 0 {
			f.Error(run.Output())
		}
	})
}
