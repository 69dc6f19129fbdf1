package fleettest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

func TestAFolderOfAVaultThatIsClosedAfterSealingArrivesClosed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data, seal := f.Peers[0], filepath.Join(f.Dir, DataName), filepath.Join(f.Dir, "seal")
		f.Vault.Put("private/a", Chunks(2, "a"))
		f.Must(os.Chmod(filepath.Join(data, "private"), 0o755))
		f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		f.Must(os.Chmod(filepath.Join(data, "private"), 0o700))
		p.Get("--seal", seal).AwaitExit(0)
		info, err := os.Stat(filepath.Join(p.Out, "private"))
		var broken error
		if f.Must(err); info.Mode().Perm() != 0o700 {
			broken = errors.New("the folder has the seal's mode")
		}
		knownbug.Expect(f.T, "seal-reopens-closed-folder", broken)
	})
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
		}
		knownbug.Expect(f.T, "united-copy-is-rebought", broken)
	})
}
