package fleettest

import (
	"os"
	"slices"
	"testing"
	"time"
)

func TestAFollowerCanBeDeniedByTheNameThatStatusShows(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(4, "a"))
		ca := f.NewAuthority("ca")
		f.Edit("trust", ca.File)
		proof := ca.Issue("bad.test", time.Hour)
		all := Peers{f.Peers[0], f.Follower("first", proof...)}
		all.Get(stay...)
		all.AwaitDone()
		view, _ := f.Status()
		shown := view.Peers[1].Name

		f.Edit("deny", shown)
		second := f.Follower("second", proof...)
		second.Get()
		second.AwaitFailure("a name that the roster denies")
		f.Edit("deny", shown, "--remove")
		second.Get()
		second.AwaitDone()
	})
}

func TestPEMFilesWithByteOrderMarksCanBeJoined(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(4, "a"))
		var bundle []byte
		var last *Authority
		for _, name := range []string{"old", "new"} {
			last = f.NewAuthority(name)
			text, err := os.ReadFile(last.File)
			f.Must(err)
			bundle = slices.Concat(bundle, []byte("\ufeff"), text)
		}
		f.Edit("trust", f.WriteFile("bundle.pem", bundle))
		all := Peers{f.Peers[0], f.Follower("f", last.Issue("f.test", time.Hour)...)}
		all.Get(stay...)
		all.AwaitDone()
	})
}
