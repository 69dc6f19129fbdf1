package nightly

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/event"
	. "mete/internal/fleettest"
)

// A cache like nginx's has a file's last version, under that version's ETag, and passes queries on.
func TestAFleetGetsPastACacheThatHasTheLastVersionOfASummedFile(t *testing.T) {
	for name, c := range map[string]struct {
		command string
		kept    int // chunks
		flags   []string
	}{
		"of the same size": {"get", 20, nil},
		"of another size":  {"get", 17, nil},
		"among liars":      {"get", 17, []string{"--faults=byzantine", "--beta=0.34"}},
		"as agents":        {"agent", 17, []string{"--every=5s", "--settle=0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				old, current := Chunks(c.kept, "old"), Chunks(20, "new")
				f.Vault.Put("tree/f", current)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
					data, written := current, time.Unix(2000, 0)
					if w.Header().Set("Server", "nginx"); !strings.HasSuffix(r.URL.Path, "/f") {
						http.NotFound(w, r)
						return
					} else if r.URL.RawQuery == "" {
						data, written = old, time.Unix(1000, 0)
					}
					w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, written.Unix(), len(data)))
					http.ServeContent(w, r, "", written, bytes.NewReader(data))
				})
				sums := f.WriteFile("SUMS", fmt.Appendf(nil, "%x  f\n", sha256.Sum256(current)))
				var runs []*Process
				for _, p := range f.Peers {
					runs = append(runs, p.Start(c.command, p.URL()+"tree/", append([]string{"--checksums", sums, "--files-from-checksums"}, c.flags...)...))
				}
				for n, run := range runs {
					path := filepath.Join(f.Peers[n].Out, "f")
					if c.command == "agent" {
						run.Await(`"event":"switched"`)
						path = filepath.Join(f.Peers[n].Out, "current", "f")
					} else if run.AwaitExit(0); len(run.Events(event.Failed)) > 0 {
						run.Fatalf("it said failed before it said done")
					}
					if got, err := os.ReadFile(path); !bytes.Equal(got, current) {
						f.Errorf("%s is not the vault's version (%v)", path, err)
					}
				}
			})
		})
	}
}
