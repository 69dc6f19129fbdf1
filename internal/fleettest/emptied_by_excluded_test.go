package fleettest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/knownbug"
)

func TestAGetJoinsItsFleetThoughAnExcludedFileHasLeftItsFolderEmpty(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		early, late := f.Peers[:3], f.Peers[3]
		f.Vault.Put("a", Chunks(200, "a"))
		f.Vault.Put("logs/upload.tmp", Chunks(1, "log"))
		early.Get("--exclude", "*.tmp")
		early.Await(DoneEvent)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "logs/upload.tmp")))
		late.Get("--exclude", "*.tmp")
		var broken error
		if !Until(func() bool { return late.Count(DoneEvent) > 0 }) {
			late.Await("mismatch")
			broken = errors.New("the late peer has a job of its own")
		}
		knownbug.Expect(f.T, "excluded-file-splits-gets", broken)
	})
}

func TestExcludedObjectsMayComeAndGoInAnOtherwiseEmptyFolder(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, data, listings := newSite(f, asS3), Chunks(1, "a"), new(atomic.Int64)
		s.put("a", data)
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("list-type") {
				return false
			}
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>a</Key><Size>%d</Size><ETag>%s</ETag></Contents><Contents><Key>work/</Key><Size>0</Size><ETag>%[2]s</ETag></Contents>",
				len(data), s.etag(data, time.Time{}))
			if listings.Add(1)%2 == 0 {
				fmt.Fprint(w, "<Contents><Key>work/x.tmp</Key><Size>1</Size></Contents>")
			}
			fmt.Fprint(w, "</ListBucketResult>")
			return true
		})
		run := s.start(f.Peers[0], "get", "--exclude", "*.tmp", "--timeout", "1m")
		knownbug.Expect(f.T, "scratch-folders-block-sync", refusalOf(run, "changed while it was being listed"))
		s.start(f.Peers[0], "get", "--exclude", "work/**").AwaitExit(0)
	})
}
