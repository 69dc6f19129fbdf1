package source_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestADocumentGetsTheVaultsPasswordOnlyAtTheVaultsOrigin(t *testing.T) {
	t.Parallel()
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead { // nor does it give ETags or ranges
			w.WriteHeader(http.StatusMethodNotAllowed)
		}
		_, password, _ := r.BasicAuth()
		io.WriteString(w, password)
	})
	vault, other := Serve(t, echo), Serve(t, echo)
	for vaultURL, o := range map[string]source.Options{vault: {}, source.Redact(vault): {CredentialsFile: TempFile(t, "ada:"+Secret)}} {
		for url, want := range map[string]string{source.Redact(vault): Secret, source.Redact(other): ""} {
			d, err := source.NewDocument(t.Context(), url+"SUMS", vaultURL, o)
			Must(t, err)
			if got, err := Fetch(t.Context(), d, 100); err != nil || string(got) != want {
				t.Errorf("%s got the password %q, want %q (%v)", url, got, want, err)
			}
		}
	}
}

func TestAnUnchangedDocumentIsSeldomDownloaded(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var downloads, mtime, text atomic.Int64
		d := source.DocumentOf(InMemory(t, "/SUMS", func(w http.ResponseWriter, r *http.Request) {
			if AsNginx(w, 1, mtime.Load()); r.Method == http.MethodGet {
				downloads.Add(1)
				fmt.Fprint(w, text.Load())
			}
		}))
		after := func(wait time.Duration, want string) {
			t.Helper()
			time.Sleep(wait)
			if got, err := Fetch(t.Context(), d, 1); err != nil || string(got) != want {
				t.Fatalf("got %q, want %q (%v)", got, want, err)
			}
		}
		after(0, "0")
		text.Store(1) // within the same second
		for range 100 {
			after(3*time.Second, "1")
		}
		if downloads.Load() != 2 {
			t.Errorf("%d downloads", downloads.Load())
		}
		text.Store(2) // with its time kept
		after(10*time.Minute, "2")
		mtime.Store(text.Add(1))
		after(0, "3")
	})
}
