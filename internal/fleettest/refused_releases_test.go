package fleettest

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAnEmptyPageOfKeysMayNameOnlyTheNextMarker(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asS3)
		s.put("b", Chunks(1, "b"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			first := r.URL.Query().Has("prefix") && r.FormValue("marker")+r.FormValue("start-after") == ""
			if first {
				fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextMarker>a</NextMarker></ListBucketResult>")
			}
			return first
		})
		s.start(f.Peers[0], "get")
		f.Peers[0].AwaitDone()
	})
}
