package nightly

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

// The manifest names the whole release, so the agent lists nothing, and a chmod does not change the manifest.
func TestAnIdleAgentClosesWhatItsSourceHasClosed(t *testing.T) {
	for _, c := range []struct{ source, manifest, closed string }{
		{"path", "seal", "private"},
		{"path", "seal", "."},
		{"path", "checksums", "private"},
		{"path", "checksums", "."},
		{"path", "checksums", "private/a"},
		{"vault", "checksums", "private"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, data, content := f.Peers[0], filepath.Join(f.Dir, DataName), Chunks(2, "a")
				f.Vault.Put("private/a", content)
				f.Must(os.Chmod(filepath.Join(data, c.closed), 0o755))
				flags := []string{"--files-from-checksums", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  private/a\n", sha256.Sum256(content)))}
				if c.manifest == "seal" {
					flags = []string{"--seal", filepath.Join(f.Dir, "seal")}
					f.Mete("seal", "--from", data, "--out", flags[1], "--chunk-size", fmt.Sprint(ChunkSize))
				}
				p.Start("agent", map[string]string{"path": data + "/", "vault": p.URL()}[c.source], append(flags, "--every", "2s")...)
				p.AwaitCurrent()
				isClosed := func() bool {
					info, err := os.Stat(filepath.Join(p.Out, "current", c.closed))
					return err == nil && info.Mode().Perm()&0o077 == 0
				}
				if isClosed() {
					f.Skip("the umask closes every copy")
				}
				f.Must(os.Chmod(filepath.Join(data, c.closed), 0o700))
				if !Until(isClosed) {
					f.Error("the copy stays open")
				}
			})
		})
	}
}
