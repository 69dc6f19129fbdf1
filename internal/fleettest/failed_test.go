package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mete/internal/status"
)

// These tests are about peers that have failed: that they say so, and that they get another try.

// awaitStatus waits until 'mete status' has the first so many peers in a state, with a note that holds some words.
func awaitStatus(f *Fleet, peers int, state status.State, words string) {
	f.Helper()
	var view status.View
	wrong := func(p status.Peer) bool { return p.State != state || !strings.Contains(p.Note, words) }
	if !Until(func() (ok bool) {
		view, ok = f.Status()
		return ok && !slices.ContainsFunc(view.Peers[:peers], wrong)
	}) {
		f.Fatalf("%d peers are not shown as %s (%s):\n%+v", peers, state, words, view.Peers)
	}
}

// checksumsFlag gives the file "a" the hash of data.
func checksumsFlag(f *Fleet, data []byte) string {
	return "--checksums=" + f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(data)))
}

// They stay for the fourth, with all the bytes held.
func TestStatusShowsPeersThatHaveFailed(t *testing.T) {
	runFlipCase(t, flipCase{peers: 4, flags: "--sha256 SUM --patience 1s"}, []byte("other data"), func(f *flipFleet) {
		f.Peers[:3].Get(f.flags...)
		f.Peers[:3].Await(`"failed"`)
		awaitStatus(f.Fleet, 3, status.Failed, "checksum")
	})
}

// No node runs between its tries, and it has never had a job.
func TestStatusShowsAnAgentWhoseSyncCannotBegin(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		f.Peers.Agent("--every", "1h", "--settle", "0s", "--marker", "READY")
		awaitStatus(f, 1, status.Postponed, "marker")
	})
}

func TestStatusShowsAnAgentBetweenItsTries(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		f.Peers.Agent("--every", "1h", "--settle", "0s", checksumsFlag(f, nil))
		f.Peers.Await("the sync failed")
		awaitStatus(f, 1, status.Failed, "checksum")
	})
}

func TestStatusShowsAnAgentThatTheVaultHasShutOut(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		f.Peers.Agent("--every", "50ms", "--settle", "0s")
		for code, words := range map[int]string{http.StatusForbidden: "denied", http.StatusBadGateway: "does not answer"} {
			awaitStatus(f, 1, status.Done, "")
			f.Vault.Refuse(code)
			awaitStatus(f, 1, status.Postponed, words)
			f.Vault.Intercept(nil)
		}
		awaitStatus(f, 1, status.Done, "")
	})
}

// A bad cache spoils one byte for a while. The fourth agent is down, so the three never hear that all have failed.
func TestAgentsTryAgainThoughAPeerIsDown(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(400, "a")
		f.Vault.Put("a", data)
		var cache Flipper
		f.Vault.Intercept(cache.Serve)
		cache.Always("/a", 123_456)
		f.Peers[:3].Agent("--every", "1s", "--settle", "0s", "--patience", "500ms", checksumsFlag(f, data))
		f.Peers[:3].Await(`"failed"`)
		cache.Set(nil)
		f.Peers[:3].AwaitCurrent()
	})
}

// The done messages of the run that failed are on record, and must send nobody away from the next.
func TestAMendedVaultServesAPeerThatIsLate(t *testing.T) {
	runFlipCase(t, flipCases["crash, --sha256"], nil, func(f *flipFleet) {
		f.Always("data", 123_456)
		f.Peers.Get(f.flags...)
		f.Peers.AwaitFailure(mismatch)
		f.Set(nil)
		f.Peers[:5].Get(append(f.flags, "--verbose")...)
		f.Peers[:5].AwaitDone()
		// Either p0 has left, or it keeps calling p5, with a second or more between calls.
		p0, refusal := f.Peers[0], "peer=p5"
		calls := p0.Count(refusal)
		Until(func() bool { return p0.Exited() || p0.Count(refusal) >= calls+5 })
		f.Peers[5].Get(f.flags...)
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}
