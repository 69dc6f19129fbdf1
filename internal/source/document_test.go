package source_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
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

func TestAPolledDocumentCostsLittleAndMissesNoChange(t *testing.T) {
	t.Parallel()
	hashed := func(w http.ResponseWriter, text, _ int64) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(fmt.Append(nil, text))))
	}
	timed := func(w http.ResponseWriter, _, mtime int64) { AsNginx(w, 1, mtime) }
	gateway := func(w http.ResponseWriter, _, mtime int64) { // which keeps the ETag of the first upload
		hashed(w, 0, 0)
		w.Header().Set("X-Amz-Request-Id", "1")
		w.Header().Set("Last-Modified", HttpTime(mtime))
	}
	omitted := map[string][]string{"a gateway, no time in a 304": {"Last-Modified"}, "a gateway, a bare 304": {"ETag", "Last-Modified"}, "a hash, a bare 304": {"ETag"}}
	for name, c := range map[string]struct {
		describe   func(w http.ResponseWriter, text, mtime int64)
		conditions bool // the server heeds If-None-Match
		idle       int64
	}{
		"a hash":                      {hashed, true, 0},
		"a hash, no conditions":       {hashed, false, 1},
		"a hash, a bare 304":          {hashed, true, 0},
		"a gateway":                   {gateway, true, 1},
		"a gateway, no time in a 304": {gateway, true, 1},
		"a gateway, a bare 304":       {gateway, true, 1},
		"nginx":                       {timed, true, 1},
		"nginx, no conditions":        {timed, false, 2},
		"a time alone":                {func(w http.ResponseWriter, _, mtime int64) { w.Header().Set("Last-Modified", HttpTime(mtime)) }, false, 1},
		"a counter that is stuck":     {func(w http.ResponseWriter, _, mtime int64) { w.Header().Set("ETag", fmt.Sprintf(`"%d"`, mtime)) }, true, 1},
		"no version":                  {func(http.ResponseWriter, int64, int64) {}, true, 100},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				var downloads, mtime, text atomic.Int64
				d := source.DocumentIn(InMemory(t, "/tree/", func(w http.ResponseWriter, r *http.Request) {
					c.describe(w, text.Load(), mtime.Load())
					if held := r.Header.Get("If-None-Match"); c.conditions && held != "" && held == w.Header().Get("ETag") {
						for _, header := range omitted[name] {
							w.Header().Del(header)
						}
						w.WriteHeader(http.StatusNotModified)
					} else if r.Method == http.MethodGet {
						downloads.Add(1)
						fmt.Fprint(w, text.Load())
					}
				}), "pointer", time.Hour)
				after := func(wait time.Duration) {
					t.Helper()
					time.Sleep(wait)
					body, err := d.Fetch(t.Context(), 1)
					Must(t, err)
					if got, _ := io.ReadAll(body); string(got) != fmt.Sprint(text.Load()) {
						t.Fatalf("got %q, want %d", got, text.Load())
					}
				}
				after(0)
				text.Add(1) // within the same second
				after(0)
				downloads.Store(0)
				for range 100 {
					after(3 * time.Second)
				}
				if downloads.Load() != c.idle {
					t.Errorf("%d downloads while nothing changed, want %d", downloads.Load(), c.idle)
				}
				text.Add(1) // with its time kept
				d.Forget()
				after(0)
				text.Add(1)
				after(time.Hour)
				mtime.Store(text.Add(1))
				after(0)
			})
		})
	}
}

// A memoryTab is a source.Tab that no look empties.
type memoryTab map[dataset.Hash]int64

func (m memoryTab) Recount(stamp dataset.Hash, was, is int64, _ bool) { m[stamp] += is - was }
func (m memoryTab) Owed(stamp dataset.Hash) int64                     { return m[stamp] }

func TestDamagedAnswersDoNotTakeAnObjectPastTheBudget(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var downloads atomic.Int64
		d := source.DocumentIn(InMemory(t, "/", func(w http.ResponseWriter, _ *http.Request) {
			downloads.Add(1)
			AsNginx(w, 100, 1)
			w.Write(make([]byte, 100))
		}), "list", time.Minute)
		d.UseTab(memoryTab{})
		ctx := source.WithBudget(t.Context(), source.Budget{Most: 250})
		for n, name := range []string{"a", "a", "a", "b"} {
			text, err := d.FetchObject(ctx, name, 100)
			if d.Drop(); err == nil {
				text.Close()
			}
			if errors.Is(err, source.ErrCeiling) != (n == 2) {
				t.Errorf("try %d: %v", n, err)
			}
		}
		if downloads.Load() != 3 {
			t.Errorf("%d downloads", downloads.Load())
		}
	})
}
