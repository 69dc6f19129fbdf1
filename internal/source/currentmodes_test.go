package source_test

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

func TestModesThatOurVaultHasClosedCostOneListingOfEachFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, os.Mkdir(filepath.Join(dir, "d"), 0o700))
	for n := range 20 {
		name := filepath.Join(dir, "d", fmt.Sprint(n))
		Must(t, os.WriteFile(name, []byte("x"), 0o600))
		Must(t, os.Chmod(name, 0o644))
	}
	data, err := vault.OnDisk(dir)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data})
	Must(t, err)
	var listings, others atomic.Int32
	url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/d/") {
			listings.Add(1)
		} else if r.URL.Path != "/" {
			others.Add(1)
		}
		v.ServeHTTP(w, r)
	}))
	sealed, err := MustNew(t, url).List(t.Context())
	Must(t, err)

	Must(t, os.Chmod(filepath.Join(dir, "d/7"), 0o640))
	listings.Store(0)
	others.Store(0)
	modes, err := source.CurrentModes(t.Context(), MustNew(t, url), dataset.ListOf(sealed.Files), true)
	Must(t, err)
	delete(modes, "")
	if want := map[string]fs.FileMode{"d/7": 0o640}; !maps.Equal(modes, want) || listings.Load() != 1 || others.Load() > 1 {
		t.Errorf("%d listings and %d other requests found %v, want %v", listings.Load(), others.Load(), modes, want)
	}
}
