package resolve

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
)

func TestTheTabWritesThroughNoLink(t *testing.T) {
	for kind, link := range map[string]func(from, to string) error{"symbolic": os.Symlink, "hard": os.Link} {
		t.Run(kind, func(t *testing.T) {
			dir := t.TempDir()
			out, secret := filepath.Join(dir, "out"), filepath.Join(dir, "secret")
			for _, err := range []error{
				os.WriteFile(secret, []byte("secret"), 0o600),
				os.Mkdir(state.Dir(out), 0o700),
				link(secret, filepath.Join(state.Dir(out), "tab")),
			} {
				if err != nil {
					t.Fatal(err)
				}
			}
			pendingOf(out).refund(3)
			pendingOf(out).charge(1)
			if text, err := os.ReadFile(secret); string(text) != "secret" {
				t.Errorf("the file now holds %q (%v)", text, err)
			}
		})
	}
}
