package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

func TestASingleFileMayHaveANamesakeAtTheTopOfItsList(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asNginx)
		s.put("a", Chunks(1, "top"))
		s.put("pkg/a", Chunks(1, "below"))
		const url = "http://" + VaultHost + "/vault/pkg/a"
		run := f.Peers[0].Start("get", url, "--checksums", s.listSums("a", "pkg/a"))
		knownbug.Expect(f.T, "namesake-lends-its-checksum", refusalOf(run, "does not match its sha256"))
		f.Peers[0].Start("get", url, "--checksums", s.listSums("pkg/a")).AwaitExit(0)
	})
}

func TestAPathMayServeASealThatCopiesItsOutwardLinks(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asPath)
		s.put("a", Chunks(1, "a"))
		f.Must(os.Symlink(f.WriteFile("elsewhere", Chunks(1, "b")), s.path("b")))
		seal := filepath.Join(f.Dir, "seal")
		f.Mete("seal", "--from", s.path(""), "--copy-unsafe-links", "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		knownbug.Expect(f.T, "path-refuses-copied-links", refusalOf(s.start(f.Peers[0], "get", "--seal", seal), "does not serve what the seal names"))
	})
}

func TestAFolderOfExcludedFilesMayHaveAnyName(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asPath)
		if s.put("a", Chunks(1, "a")); os.Mkdir(s.path("caf\xe9"), 0o755) != nil {
			f.Skip("this disk takes only UTF-8")
		}
		s.put("caf\xe9/b.tmp", Chunks(1, "b"))
		knownbug.Expect(f.T, "odd-folder-name-stops-selection", refusalOf(s.start(f.Peers[0], "get", "--trust-mtime", "--exclude", "*.tmp"), "is not UTF-8"))
	})
}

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
