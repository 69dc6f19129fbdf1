package fleettest

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// No listing shows such a refusal, which is what S3 gives for an object that another account owns.
func TestAFileThatNobodyMayReadStopsEveryPeer(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]dialect{"S3": asS3, "Azure": asAzure} {
		t.Run(name, func(t *testing.T) {
			Run(t, 6, func(f *Fleet) {
				s := newSite(f, kind)
				for n := range 12 {
					s.put(fmt.Sprint("part", n), Chunks(30, fmt.Sprint(n)))
				}
				s.put("closed", Chunks(1, "closed"))
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					denied := strings.HasSuffix(r.URL.Path, "/closed") && r.Method == http.MethodGet
					if denied {
						w.WriteHeader(http.StatusForbidden)
					}
					return denied
				})
				var runs []*Process
				for _, p := range f.Peers {
					runs = append(runs, s.start(p, "get", "--trust-mtime"))
				}
				for _, run := range runs {
					run.AwaitExit(1)
					run.Await("closed: 403")
				}
			})
		})
	}
}

func TestAnObjectOfARepositoryThatNobodyMayReadStopsEveryPeer(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		const text = "the closed file"
		repository := filepath.Join(f.Dir, DataName)
		f.WriteFile("src/large", Chunks(300, "large"))
		f.Mete("publish", filepath.Join(f.Dir, "src"), repository, "--as", "A", "--chunk-size", fmt.Sprint(ChunkSize))
		f.WriteFile("src/small", []byte(text))
		f.Mete("publish", filepath.Join(f.Dir, "src"), repository, "--as", "B", "--chunk-size", fmt.Sprint(ChunkSize))
		closed := "no object"
		f.Must(filepath.WalkDir(repository, func(path string, _ fs.DirEntry, err error) error {
			if stored, _ := os.ReadFile(path); strings.Contains(string(stored), text) {
				closed = filepath.Base(path)
			}
			return err
		}))
		f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
			if strings.HasSuffix(req.URL.Path, closed) {
				w.WriteHeader(http.StatusForbidden)
			} else {
				vault.ServeHTTP(w, req)
			}
		})
		f.Peers.Get("--release", "B")
		f.Peers.AwaitExit(1)
		f.Peers.Await("403 Forbidden")
	})
}
