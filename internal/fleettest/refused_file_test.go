package fleettest

import (
	"fmt"
	"net/http"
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
