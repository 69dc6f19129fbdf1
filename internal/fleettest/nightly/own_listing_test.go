package nightly

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/testsize"
)

const manyFolders = 60

// marked returns some flags, and the one that names the marker.
func marked(flags ...string) []string { return append([]string{"--marker", "READY"}, flags...) }

// markNew writes the marker of a new release.
func markNew(f *Fleet) { f.Vault.Put("READY", []byte(rand.Text())) }

// Each row shows one node another tree than the rest, in one entry that lies deep in a large tree.
// That node may be a liar, or have other credentials or a server that lags.
func TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown(t *testing.T) {
	for _, c := range []struct {
		name  string
		flags []string
	}{
		{"crashes only", marked("--beta", "0.34")},
		{"liars", marked("--faults", "byzantine", "--beta", "0.34")},
	} {
		for odd := range 3 {
			t.Run(fmt.Sprint(c.name, "/p", odd), func(t *testing.T) {
				testsize.Sample(t, 3)
				Run(t, 3, func(f *Fleet) {
					for n := range manyFolders {
						f.Vault.Put(fmt.Sprintf("d%02d/f", n), Chunks(1, fmt.Sprint(n)))
					}
					markNew(f)
					blind := f.Peers[odd]
					hideFolder(f, blind.Name, "d31/")
					flags := append([]string{"--linger", "1m"}, c.flags...)
					others := Peers(slices.Delete(slices.Clone(f.Peers), odd, odd+1))
					f.Peers.Get(flags...)
					others.AwaitDone()
					if _, err := os.Stat(filepath.Join(blind.Out, "d31/f")); err == nil {
						blind.Fatalf("has a file that the vault withholds from it")
					}
				})
			})
		}
	}
}

// hideFolder has one reader see a folder as empty.
func hideFolder(f *Fleet, blind, folder string) {
	f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "empty"), 0o755))
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/") {
			time.Sleep(20 * time.Millisecond) // so that the nodes' listings overlap
		}
		if reader, _, _ := r.BasicAuth(); reader == blind && strings.HasSuffix(r.URL.Path, "/"+folder) {
			r.URL.Path = strings.TrimSuffix(r.URL.Path, folder) + "empty/"
		}
		vault.ServeHTTP(w, r)
	})
}

// In these fleets the declared fraction of liars comes to less than one member.
func TestOneLiarCannotCutSettleShort(t *testing.T) {
	for _, c := range []struct {
		members int
		flags   []string
	}{{2, nil}, {3, []string{"--rule", "direct"}}} {
		t.Run(fmt.Sprint(c.members, c.flags), func(t *testing.T) {
			Run(t, c.members, func(f *Fleet) {
				f.Vault.Put("a", Chunks(4, "half of an upload"))
				flags := append([]string{"--faults", "byzantine", "--beta", "0.3"}, c.flags...)
				liar, honest := f.Peers[0], f.Peers[1]
				liar.Agent(append(flags, "--settle", "1ms")...)
				liar.AwaitCurrent()
				began := time.Now()
				honest.Agent(append(flags, "--settle", "1m")...)
				if honest.AwaitCurrent(); time.Since(began) < time.Minute {
					honest.Fatalf("has switched after %v", time.Since(began))
				}
			})
		})
	}
}

func TestANewcomerFindsTheFewThatHaveTheData(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "monday"))
		pool := f.Joiners(60)
		pool[:1].Agent("--members", "1", "--settle", "0s")
		pool[:1].AwaitCurrent()
		pool[1:5].Agent("--members", "1", "--settle", "24h")
		pool[1:5].AwaitCurrent()
	})
}
