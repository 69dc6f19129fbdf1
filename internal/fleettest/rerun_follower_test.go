package fleettest

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// followerCatchesRelease changes the data in mid-sync, and runs each get again when it fails.
// The follower reads nothing, so it is the last to notice.
func followerCatchesRelease(f *Fleet, host string, names ...string) bool {
	f.Vault.Put("a", Chunks(300, "monday"))
	follower := f.Followers(1)[0]
	url := strings.Replace(follower.URL(), VaultHost, host, 1)
	resume := f.Vault.HoldAfter(6)
	f.Peers.Get()
	follower.Start("get", url).Await(`"saved"`)
	for _, name := range names {
		f.Vault.Put(name, Chunks(30, "tuesday"))
	}
	resume()
	f.Peers.AwaitExit(1)
	f.Peers.Get()
	follower.AwaitExit(1)
	follower.Start("get", url)
	f.Peers.AwaitExit(0)
	return Until(func() bool { return follower.Count(DoneEvent) > 0 })
}

func TestMembersStayForAFollowerThatHasYetToNoticeARelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		if !followerCatchesRelease(f, VaultHost, "a") {
			f.Error("the members have left without it")
		}
	})
}

func TestMembersStayForAFollowerThatHasYetToNoticeANewFile(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		if !followerCatchesRelease(f, VaultHost, "a", "b") {
			f.Error("the members have left without it")
		}
	})
}

func TestAFollowerThatWantsOtherDataHoldsNobody(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		f.Vault.Put("b", Chunks(30, "b"))
		f.Followers(1).Get("--include", "b")
		f.Peers.Get("--include", "a")
		goneWithin(f, 5*time.Second, f.Peers)
	})
}

// Nothing in the files of two such jobs says that they are of different datasets.
func TestAFollowerThatWantsAnotherSingleFileHoldsNobody(t *testing.T) {
	t.Parallel()
	for name, get := range map[string]func(f *Fleet, p *Peer, file string){
		"sealed": func(f *Fleet, p *Peer, file string) {
			seal := filepath.Join(f.Dir, p.Name+".seal")
			f.Mete("seal", "--from", filepath.Join(f.Dir, DataName, file), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
			p.Start("get", p.URL()+file, "--seal", seal)
		},
		"named": func(_ *Fleet, p *Peer, file string) { p.Start("get", p.URL()+"a", "--dataset", file) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				f.Vault.Put("a", Chunks(30, "a"))
				f.Vault.Put("b", Chunks(30, "b"))
				get(f, f.Followers(1)[0], "b")
				for _, p := range f.Peers {
					get(f, p, "a")
				}
				f.Peers.Await(DoneEvent)
				goneWithin(f, 5*time.Second, f.Peers)
			})
		})
	}
}

func TestMembersStayForAFollowerOfAnotherMirrorThatHasYetToNoticeARelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		listener, err := f.Net.Machine("mirror").Listen(":80")
		f.Must(err)
		mirror := &http.Server{Handler: http.HandlerFunc(f.Vault.serve)}
		go mirror.Serve(listener)
		f.Cleanup(func() { mirror.Close() })
		if !followerCatchesRelease(f, "mirror", "a") {
			f.Error("the members have left without it")
		}
	})
}
