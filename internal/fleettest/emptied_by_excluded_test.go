package fleettest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"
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
		f.Peers.AwaitExit(0)
		for p, hasFolder := range map[*Peer]bool{early[0]: false, late: true} {
			if _, err := os.Stat(filepath.Join(p.Out, "logs")); (err == nil) != hasFolder {
				f.Errorf("%s has not copied the tree that it listed (%v)", p.Name, err)
			}
			f.Mete("verify", p.Out)
		}
		if read := f.Vault.TakeBill().ByReader[late.Name]; read > 0 {
			f.Errorf("the late peer read %d chunks that its fleet had", read)
		}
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
		s.start(f.Peers[0], "get", "--exclude", "*.tmp", "--timeout", "1m").AwaitExit(0)
	})
}

// The folder comes first in the listing, so the late peers number every file differently from the early ones.
func TestPeersThatListOtherShapesWorkTogetherUnderEveryRule(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--faults", "byzantine"}, {"--faults", "byzantine", "--checksums"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				var list []byte
				for name, data := range publishWithDigests(f) {
					list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(data), name)
				}
				if slices.Contains(flags, "--checksums") {
					flags = append(flags, f.WriteFile("sums", list))
				}
				f.Peers[:2].Get(flags...)
				f.Peers[:2].Await(`"event":"job"`)
				data := filepath.Join(f.Dir, DataName)
				f.Must(errors.Join(os.Mkdir(data+"/a-folder", 0o750), os.Symlink("file1", data+"/a-link")))
				f.Peers[2:].Get(flags...)
				f.Peers.AwaitExit(0)
				if f.Peers[2:].AwaitDone(); slices.ContainsFunc(f.Peers, func(p *Peer) bool { return p.Count("mismatch") > 0 }) {
					f.Error("the fleet was split")
				}
				f.Peers.Get(flags...)
				f.Peers.AwaitDone()
			})
		})
	}
}
