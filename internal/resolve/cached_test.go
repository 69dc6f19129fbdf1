package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/seal"
	"mete/internal/selection"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/source/sourcetest"
	"mete/internal/state"
)

var lastUpload = time.Date(2026, 3, 2, 4, 5, 30, 0, time.UTC)

// A servedFile is one version of a file on nginx.
type servedFile struct {
	text    string
	written time.Time
}

func (f servedFile) serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, f.written.Unix(), len(f.text)))
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", f.written, strings.NewReader(f.text))
}

func releaseOf(ctx context.Context, t *testing.T, src source.Source, terms Terms) (Listing, error) {
	out := filepath.Join(t.TempDir(), "out")
	sourcetest.Must(t, os.Mkdir(state.Dir(out), 0o700))
	terms.ChunkSize, terms.TrustMtime = 100, true
	return Release(ctx, src, terms, out, slog.New(slog.DiscardHandler))
}

const (
	datedIndex   = `<html><title>Index of /</title><h1>Index of /</h1><hr><pre><a href="../">../</a><a href="f">f</a>  02-Mar-2026 04:05  3</pre><hr></html>`
	undatedIndex = `<html><title>Index of /</title><h1>Index of /</h1><ul><li><a href="f">f</a></li></ul></html>`
	exactIndex   = `[{"name":"f","type":"file","size":3,"mtime":"Mon, 02 Mar 2026 04:05:30 GMT"}]`
)

// A cachedVault has the files f and .hidden. Its cache answers for one of them.
type cachedVault struct {
	index, name string
	kept        servedFile
	age         string // that the cache gives, if it ignores queries
	onDisk      bool   // the cache is nginx's open_file_cache, which ignores queries and gives no sign
	fetches     atomic.Int64
}

var current = servedFile{"new", lastUpload}

func (v *cachedVault) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Add("Server", "nginx")
	switch name := r.URL.Path[1:]; {
	case name == "":
		if v.index != exactIndex {
			w.Header().Set("Content-Type", "text/html")
		}
		fmt.Fprint(w, v.index)
	case name != "f" && name != ".hidden":
		http.NotFound(w, r)
	case name == v.name && (r.URL.RawQuery == "" || v.age != "" || v.onDisk):
		if v.age != "" {
			w.Header().Set("Age", v.age)
		}
		v.kept.serve(w, r)
	default:
		if r.URL.RawQuery != "" {
			v.fetches.Add(1)
		}
		current.serve(w, r)
	}
}

func TestNoUnhashedFileIsTakenInTheVersionThatACacheHasKept(t *testing.T) {
	t.Parallel()
	const days = 72*time.Hour + 437*time.Second
	kept := func(text string, later time.Duration) servedFile { return servedFile{text, lastUpload.Add(later)} }
	for name, c := range map[string]struct {
		url   string
		vault *cachedVault
	}{
		"days older":               {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("old", -days)}},
		"withdrawn":                {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("bad", days)}},
		"an hour older":            {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("old", -time.Hour)}},
		"of the same minute":       {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("old", -time.Second)}},
		"still empty":              {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("", -time.Second)}},
		"undated":                  {"/", &cachedVault{index: undatedIndex, name: "f", kept: kept("old", -days)}},
		"hidden":                   {"/", &cachedVault{index: exactIndex, name: ".hidden", kept: kept("old", -days)}},
		"alone":                    {"/f", &cachedVault{name: "f", kept: kept("old", -days)}},
		"whatever the query":       {"/", &cachedVault{index: undatedIndex, name: "f", kept: kept("old", -days), age: "600"}},
		"open, and days older":     {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("old", -days), onDisk: true}},
		"open, and then withdrawn": {"/", &cachedVault{index: datedIndex, name: "f", kept: kept("bad", days), onDisk: true}},
	} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(lastUpload.Add(2 * days)))
			var terms Terms
			if c.vault.name == ".hidden" {
				terms.Selection = named(t, "f\n.hidden\n")
			}
			src := sourcetest.InMemory(t, c.url, c.vault.ServeHTTP)
			if l, err := releaseOf(t.Context(), t, src, terms); !source.Fatal(err) || !strings.Contains(err.Error(), "cache") {
				t.Errorf("%s: the release is %+v: %v", name, l.Files, err)
			}
			c.vault.name = ""
			if _, err := releaseOf(t.Context(), t, src, terms); err != nil {
				t.Errorf("%s, once the cache has let go: %v", name, err)
			}
		})
	}
}

func TestACacheFetchesNoFileThatAHashOrTheListingBearsOut(t *testing.T) {
	t.Parallel()
	sums, err := source.ParseChecksums(strings.NewReader(sumsOf("f")))
	sourcetest.Must(t, err)
	for name, c := range map[string]struct {
		index   string
		sums    map[string]dataset.Checksum
		fetches int64
	}{
		"an exact time": {exactIndex, nil, 0},
		"a hash":        {undatedIndex, sums, 0},
		"neither":       {datedIndex, nil, 1},
	} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(lastUpload.Add(time.Hour)))
			vault := &cachedVault{index: c.index}
			_, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", vault.ServeHTTP), Terms{Checksums: c.sums})
			if err != nil || vault.fetches.Load() != c.fetches {
				t.Errorf("with %s, the cache fetched %d files, not %d: %v", name, vault.fetches.Load(), c.fetches, err)
			}
		})
	}
}

func sumsOf(names ...string) (list string) {
	for _, name := range names {
		list += fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(current.text)), name)
	}
	return list
}

func TestAManifestIsFetchedPastACache(t *testing.T) {
	t.Parallel()
	written := time.Unix(1e9, 0)
	half, whole := servedFile{sumsOf("a"), written}, servedFile{sumsOf("a", "b"), written.Add(time.Second)}
	for name, c := range map[string]struct {
		server, query string
		cached        bool
		refusal       string // of any other query
	}{
		"behind a cache":            {"nginx", "", true, ""},
		"behind a hidden cache":     {"Caddy", "", true, ""},
		"signed":                    {"AmazonS3", "sig=s", false, "status"},
		"signed, and maybe cached":  {"nginx", "sig=s", false, "status"},
		"signed, or else a page":    {"Apache", "sig=s", false, "page"},
		"signed, or else the login": {"Apache", "sig=s", false, "redirect"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", c.server)
			switch file := path.Base(r.URL.Path); {
			case file == "a" || file == "b":
				servedFile{current.text, written}.serve(w, r)
			case file == "login.html", c.refusal == "page" && file == "manifest" && r.URL.RawQuery != c.query:
				servePage(w)
			case file != "manifest":
				http.NotFound(w, r)
			case c.refusal == "redirect" && r.URL.RawQuery != c.query:
				http.Redirect(w, r, "/login.html", http.StatusFound)
			case c.query != "" && r.URL.RawQuery != c.query:
				w.WriteHeader(http.StatusForbidden)
			case c.cached && r.URL.RawQuery == "":
				half.serve(w, r)
			default:
				whole.serve(w, r)
			}
		}))
		t.Cleanup(server.Close)
		vault, manifest := server.URL+"/", strings.TrimSuffix(server.URL+"/manifest?"+c.query, "?")
		src, err := source.New(t.Context(), vault, source.Options{})
		sourcetest.Must(t, err)
		if l, err := releaseOf(t.Context(), t, src, Terms{Manifests: &Manifests{Vault: vault, Checksums: manifest, ChecksumsAreWhole: true}}); err != nil || l.Files.Len() != 2 {
			t.Errorf("%s: the list names %+v: %v", name, l.Files, err)
		}

		sealed := (&Manifests{Vault: vault, Seal: manifest}).withSeal(src)
		f, _, err := sealed.Seal(t.Context())
		sourcetest.Must(t, err)
		got := make([]byte, f.Size)
		if err := (&source.Reader{Source: sealed, ChunkSize: 100}).Read(t.Context(), f, 0, got, nil); err != nil || !bytes.Equal(got, []byte(whole.text)) {
			t.Errorf("%s: the seal is %q: %v", name, got, err)
		}
	}
}

func servePage(w http.ResponseWriter) {
	w.Header().Set("ETag", `"page"`)
	w.Header().Set("Content-Type", "text/html")
	fmt.Fprint(w, "\n<html>Log in</html>")
}

func TestAPageLetsNoCachedListPass(t *testing.T) {
	t.Parallel()
	for _, mislabelled := range []bool{false, true} { // or else the vault is down for maintenance
		faketime.Test(t, func(t *testing.T) {
			src := sourcetest.InMemory(t, "/sums", func(w http.ResponseWriter, r *http.Request) {
				if !mislabelled {
					w.Header().Set("Server", "nginx")
				}
				switch {
				case r.URL.RawQuery == "":
					fmt.Fprint(w, sumsOf("old"))
				case mislabelled:
					w.Header().Set("Content-Type", "text/html")
					fmt.Fprint(w, sumsOf("new"))
				default:
					servePage(w)
				}
			})
			answer, err := src.Open(t.Context(), dataset.File{}, 0, backend.WholeFile)
			sourcetest.Must(t, err)
			defer answer.Close()
			if got, _ := io.ReadAll(answer); string(got) == sumsOf("old") || mislabelled && string(got) != sumsOf("new") {
				t.Errorf("the list is %q (it is labelled as a page: %v)", got, mislabelled)
			}
		})
	}
}

func TestServersMayHaveOneSealUnderSeveralETags(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"Caddy", "nginx"} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(lastUpload.Add(time.Hour)))
			first := sealOf(t, "f", current)
			second := servedFile{first.text, first.written.Add(time.Minute)}
			var queries atomic.Int64
			_, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				switch w.Header().Set("Server", server); {
				case r.URL.Path == "/":
					w.Header().Set("Content-Type", "text/html")
					fmt.Fprint(w, undatedIndex)
				case r.URL.Path == "/f":
					current.serve(w, r)
				case r.URL.Path != "/"+seal.TreeName:
					http.NotFound(w, r)
				case r.URL.RawQuery != "" && queries.Add(1)%5 != 0: // the balancer chooses by the URL
					second.serve(w, r)
				default:
					first.serve(w, r)
				}
			}), Terms{})
			if server == "nginx" {
				knownbug.Expect(t, "hashed-balancer-refuses-seal", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestACacheThatGivesNoSignPassesOffNoUnhashedFile(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(time.Hour)))
		l, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/f", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/f":
				http.NotFound(w, r)
			case r.URL.RawQuery == "":
				servedFile{"older", lastUpload.Add(-time.Hour)}.serve(w, r)
			default:
				current.serve(w, r)
			}
		}), Terms{})
		var broken error
		if err == nil && l.Files.Size(0) != int64(len(current.text)) {
			broken = errors.New("the release has the version that the cache has kept")
		}
		knownbug.Expect(t, "signless-cache-keeps-old-file", broken)
	})
}

func TestAMarkerVouchesForNoListThatOnlyACacheMayServe(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "nginx")
		switch file := path.Base(r.URL.Path); {
		case file == "a" || file == "READY":
			servedFile{current.text, time.Unix(1e9, 0)}.serve(w, r)
		case file != "sums":
			http.NotFound(w, r)
		case r.URL.RawQuery != "":
			w.WriteHeader(http.StatusForbidden)
		default:
			servedFile{sumsOf("a"), time.Unix(1e9, 0)}.serve(w, r)
		}
	}))
	defer server.Close()
	for _, trusted := range []bool{false, true} {
		m := &Manifests{Vault: server.URL + "/", Checksums: server.URL + "/sums", ChecksumsAreWhole: true, Access: source.Options{TrustCache: trusted}}
		src, err := source.New(t.Context(), m.Vault, m.Access)
		sourcetest.Must(t, err)
		if _, err = releaseOf(t.Context(), t, src, Terms{Manifests: m, Marker: "READY"}); trusted != (err == nil) || err != nil && !strings.Contains(err.Error(), "--trust-cache") {
			t.Errorf("if the cache is trusted (%v): %v", trusted, err)
		}
	}
}

func TestAFailingQueryHoldsUpASingleFileOnlyWhileTheVaultIsDown(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, time.Hour} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(lastUpload.Add(time.Hour)))
			began := time.Now()
			src := sourcetest.InMemory(t, "/f", func(w http.ResponseWriter, r *http.Request) {
				switch w.Header().Set("Server", "nginx"); {
				case r.URL.RequestURI() == "/f":
					current.serve(w, r)
				case r.URL.RawQuery != "" || r.URL.Path != "/f.seal" && time.Since(began) < outage:
					w.WriteHeader(http.StatusInternalServerError)
				default:
					http.NotFound(w, r)
				}
			})
			_, err := releaseOf(t.Context(), t, src, Terms{})
			if took := time.Since(began); err != nil || took < outage || outage == 0 && took > time.Minute {
				t.Errorf("with an outage of %v, it took %v: %v", outage, took, err)
			}
		})
	}
}

// sealOf returns the seal of a vault's only file.
func sealOf(t *testing.T, name string, f servedFile) servedFile {
	var whole bytes.Buffer
	listed := dataset.File{Name: name, Object: "/f", Size: int64(len(f.text)), Version: fmt.Sprintf(`"%x-%x"`, f.written.Unix(), len(f.text))}
	sourcetest.Must(t, seal.Write(&whole, seal.Subject{Listed: []dataset.File{listed}, ChunkSize: 100, PieceChunks: 1}, func(dataset.File) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(f.text)), nil
	}))
	return servedFile{whole.String(), f.written}
}

func TestASealThatACacheHasKeptVouchesForNoOldRelease(t *testing.T) {
	t.Parallel()
	old := servedFile{"old", lastUpload.Add(-24 * time.Hour)}
	for name, c := range map[string]struct {
		url, file string
		kept      servedFile
		withdrawn bool // the vault has no seal now
		status    int  // of each query on a file
	}{
		"a tree":               {"/", "f", old, false, 0},
		"a single file":        {"/f", "", old, false, 0},
		"with its ETag kept":   {"/", "f", servedFile{"old", lastUpload}, false, 0},
		"no longer sealed":     {"/", "f", old, true, 0},
		"up to date":           {"/", "f", current, false, 0},
		"queries find nothing": {"/", "f", current, false, http.StatusNotFound},
		"queries fail":         {"/", "f", current, false, http.StatusInternalServerError},
	} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(lastUpload.Add(time.Hour)))
			vault, kept, now := &cachedVault{index: undatedIndex, name: "f", kept: c.kept}, sealOf(t, c.file, c.kept), sealOf(t, c.file, current)
			if c.kept != current && c.kept.written == current.written { // so the index bears the old file out
				vault.index, kept.written = exactIndex, old.written
			}
			var sealFetches atomic.Int64
			src := sourcetest.InMemory(t, c.url, func(w http.ResponseWriter, r *http.Request) {
				switch w.Header().Set("Server", "nginx"); {
				case c.status != 0 && r.URL.RawQuery != "" && r.URL.Path != "/":
					w.WriteHeader(c.status)
				case r.URL.Path != "/"+seal.TreeName && r.URL.Path != "/f.seal":
					vault.ServeHTTP(w, r)
				case r.URL.RawQuery == "":
					kept.serve(w, r)
				case c.withdrawn:
					http.NotFound(w, r)
				default:
					if sealFetches.Add(1) > 1 {
						t.Errorf("%s: the cache fetches the seal again", name)
					}
					now.serve(w, r)
				}
			})
			l, err := releaseOf(t.Context(), t, src, Terms{})
			if c.kept != current && (!source.Fatal(err) || !strings.Contains(err.Error(), "a cache serves a seal")) {
				t.Errorf("%s: the release is %+v: %v", name, l.Files, err)
			} else if c.kept == current && (err != nil || l.Seal == nil || vault.fetches.Load() > 0) {
				t.Errorf("%s: the seal is %v, and the cache fetched %d files: %v", name, l.Seal, vault.fetches.Load(), err)
			}
		})
	}
}

func TestACacheThatIgnoresQueriesIsAskedToFetchAfresh(t *testing.T) {
	t.Parallel()
	for _, heeds := range []string{"Cache-Control", "If-Match", "nothing"} {
		for _, kept := range []servedFile{current, {"old", lastUpload.Add(-time.Second)}} {
			faketime.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(lastUpload.Add(72 * time.Hour)))
				cache, vault := &cachedVault{index: datedIndex, name: "f", kept: kept, age: "600"}, &cachedVault{index: datedIndex}
				var refreshed atomic.Bool
				l, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/f" && r.Header.Get(heeds) != "" {
						refreshed.Store(true)
					}
					if refreshed.Load() {
						vault.ServeHTTP(w, r)
					} else {
						cache.ServeHTTP(w, r)
					}
				}), Terms{})
				switch {
				case err == nil && l.Files.At(0).ModTime != dataset.ModTimeOf(current.written):
					t.Errorf("if the cache heeds %s, the release has the old file", heeds)
				case heeds != "nothing":
					sourcetest.Must(t, err)
				case kept == current:
					knownbug.Expect(t, "deaf-cache-is-refused", err)
				}
			})
		}
	}
}

func TestACacheFetchesAnUnchangedFileOnce(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(72 * time.Hour)))
		vault := &cachedVault{index: datedIndex}
		src := sourcetest.InMemory(t, "/", vault.ServeHTTP)
		for range 2 {
			_, err := releaseOf(t.Context(), t, src, Terms{})
			sourcetest.Must(t, err)
		}
		var broken error
		if n := vault.fetches.Load(); n > 1 {
			broken = fmt.Errorf("the cache fetched the file %d times", n)
		}
		knownbug.Expect(t, "cache-refetches-unchanged-tree", broken)
	})
}

func named(t *testing.T, list string) *selection.Selection {
	s, err := selection.New(nil, nil, strings.Fields(list))
	sourcetest.Must(t, err)
	return s
}

func TestNoCacheAnswersForAMarker(t *testing.T) {
	t.Parallel()
	sums := filepath.Join(t.TempDir(), "sums")
	sourcetest.Must(t, os.WriteFile(sums, []byte(sumsOf("READY", "f")), 0o600))
	for _, server := range []string{"nginx", "Caddy"} {
		for _, whole := range []bool{false, true} {
			for _, marker := range []string{"removed", "unlisted", "found by no query"} {
				if marker == "found by no query" && (server == "nginx" || !whole) { // which looks just like a cache
					continue
				}
				faketime.Test(t, func(t *testing.T) {
					time.Sleep(time.Until(lastUpload.Add(time.Hour)))
					src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
						switch w.Header().Set("Server", server); {
						case r.URL.RawQuery != "" && marker == "found by no query":
							http.NotFound(w, r)
						case r.URL.Path == "/":
							fmt.Fprint(w, exactIndex)
						case r.URL.Path == "/f", r.URL.Path == "/READY" && (marker != "removed" || r.URL.RawQuery == ""):
							current.serve(w, r)
						default:
							http.NotFound(w, r)
						}
					})
					_, err := releaseOf(t.Context(), t, src, Terms{Marker: "READY", Manifests: &Manifests{Checksums: sums, ChecksumsAreWhole: whole}})
					if marker == "removed" && !errors.Is(err, ErrNoMarker) || marker != "removed" && err != nil {
						t.Errorf("on %s, with a marker that is %s (the list is whole: %v): %v", server, marker, whole, err)
					}
				})
			}
		}
	}
}

func TestAListExcusesNoFileThatIsOnlyServedAsEmpty(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(time.Hour)))
		sums, err := source.ParseChecksums(strings.NewReader(sumsOf(".hidden")))
		sourcetest.Must(t, err)
		vault := &cachedVault{index: datedIndex, name: "f", kept: servedFile{"", lastUpload.Add(-time.Second)}, onDisk: true}
		if l, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", vault.ServeHTTP), Terms{Checksums: sums}); !errors.Is(err, source.ErrChanged) {
			t.Errorf("the release is %+v: %v", l.Files, err)
		}
	})
}

func TestACacheIsKnownByAnyServerThatItsAnswerNames(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(time.Hour)))
		vault := &cachedVault{index: undatedIndex, name: "f", kept: servedFile{"old", lastUpload.Add(-time.Hour)}}
		l, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "Caddy")
			vault.ServeHTTP(w, r)
		}), Terms{})
		if !errors.Is(err, source.ErrChanged) {
			t.Errorf("the release is %+v: %v", l.Files, err)
		}
	})
}

func TestAListExcusesAFileThatIsListedAndServedAsEmpty(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(time.Hour)))
		sums, err := source.ParseChecksums(strings.NewReader(sumsOf(".hidden")))
		sourcetest.Must(t, err)
		vault := &cachedVault{index: strings.Replace(datedIndex, "  3<", "  0<", 1), name: "f", kept: servedFile{"", lastUpload.Add(-7 * time.Minute)}, onDisk: true}
		if _, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", vault.ServeHTTP), Terms{Checksums: sums}); err != nil {
			t.Error(err)
		}
		if _, err := releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", vault.ServeHTTP), Terms{}); !errors.Is(err, source.ErrChanged) {
			t.Errorf("with no list, the cache could have other old files too: %v", err)
		}
	})
}
