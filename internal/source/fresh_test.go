package source

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/dataset"
	"mete/internal/knownbug"
)

// listRelease answers for a tree with the folders a and b, in each of which x has the release as its ETag.
func listRelease(w http.ResponseWriter, r *http.Request, release int) {
	if strings.HasSuffix(r.URL.Path, "/ref/") {
		fmt.Fprint(w, `[{"name":"a","type":"directory"},{"name":"b","type":"directory"}]`)
	} else {
		fmt.Fprintf(w, `[{"name":"x","type":"file","size":1,"etag":"\"%d\""}]`, release)
	}
}

// listsRelease reports how a listing differs from that release's.
func listsRelease(t *testing.T, src Source, release int, object string) error {
	l, err := src.List(t.Context())
	if err != nil {
		return err
	}
	for _, name := range []string{"a/x", "b/x"} {
		if f, _ := dataset.Find(l.Files, name); f.Version != fmt.Sprintf(`"%d"`, release) || !strings.HasPrefix(f.Object+"?", object+name+"?") {
			return fmt.Errorf("%s is listed as %+v", name, f)
		}
	}
	for _, p := range l.Pages {
		if sum, err := src.Peek(t.Context(), p); err != nil || sum != p.Sum {
			return fmt.Errorf("the page %q seems to have changed: %v", p.Name, err)
		}
	}
	return nil
}

func TestACacheThatIgnoresNoCacheMixesNoReleases(t *testing.T) {
	for _, c := range []struct{ url, object string }{
		{"/ref/", "/ref/"}, {"/ref/?token=t", "/ref/"}, {"/drops-query/ref/", "/ref/"}, {"/keeps-query/ref/", "/ref/"},
	} {
		src := inMemory(t, c.url, func(w http.ResponseWriter, r *http.Request) {
			if to, ok := strings.CutPrefix(r.URL.Path, "/drops-query"); ok {
				http.Redirect(w, r, to, http.StatusFound)
			} else if to, ok := strings.CutPrefix(r.URL.RequestURI(), "/keeps-query"); ok {
				http.Redirect(w, r, to, http.StatusFound)
			} else if key := r.URL.RequestURI(); key == "/ref/a/" || key == "/ref/a/?token=t" {
				listRelease(w, r, 1)
			} else {
				listRelease(w, r, 2)
			}
		})
		if err := listsRelease(t, src, 2, c.object); err != nil {
			t.Errorf("%s: %v", c.url, err)
		}
	}
}

func TestACacheThatIgnoresTheQueryTooMixesNoReleases(t *testing.T) {
	src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ref/a/" {
			listRelease(w, r, 1)
		} else {
			listRelease(w, r, 2)
		}
	})
	knownbug.Expect(t, "reverse-cache-mixes-tree", listsRelease(t, src, 2, "/ref/"))
}

func TestACacheIsNotAskedWhileItsVaultIsAway(t *testing.T) {
	src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			listRelease(w, r, 1)
		}
	})
	if _, err := src.List(t.Context()); err == nil || Fatal(err) {
		t.Errorf("the listing ends with %v", err)
	}
}

// behindCache is a vault with release 2, behind a cache that has kept a folder of release 1. While fault is set, that answers for the vault.
func behindCache(t *testing.T, fault *atomic.Pointer[http.HandlerFunc]) Source {
	return inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RequestURI() == "/ref/a/" {
			listRelease(w, r, 1)
		} else if h := fault.Load(); h != nil && r.URL.RawQuery != "" {
			(*h)(w, r)
		} else {
			listRelease(w, r, 2)
		}
	})
}

func TestAFaultThatPassesLeavesNoListingToACache(t *testing.T) {
	for name, h := range map[string]http.HandlerFunc{
		"500":     func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
		"408":     func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestTimeout) },
		"silence": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"cut off": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, `[{"name":`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var fault atomic.Pointer[http.HandlerFunc]
				fault.Store(&h)
				src := behindCache(t, &fault)
				if _, err := src.List(t.Context()); err == nil || Fatal(err) {
					t.Errorf("the listing ends with %v", err)
				}
				fault.Store(nil)
				must(t, listsRelease(t, src, 2, "/ref/"))
			})
		})
	}
}

func TestADenialThatPassesLeavesNoListingToACache(t *testing.T) {
	var fault atomic.Pointer[http.HandlerFunc]
	fault.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })))
	var mixed error
	if l, err := behindCache(t, &fault).List(t.Context()); err == nil {
		if f, _ := dataset.Find(l.Files, "a/x"); f.Version != `"2"` {
			mixed = fmt.Errorf("a/x is listed as %+v", f)
		}
	}
	knownbug.Expect(t, "fresh-listing-falls-back-to-cache", mixed)
}

func TestARedirectToAnotherHostLeavesNoListingToACache(t *testing.T) {
	for _, mindsQuery := range []bool{false, true} {
		src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Host != "other":
				http.Redirect(w, r, "http://other"+r.URL.Path, http.StatusFound)
			case mindsQuery && r.URL.RawQuery != "":
				w.WriteHeader(http.StatusForbidden)
			case !mindsQuery && r.URL.RequestURI() == "/ref/a/":
				listRelease(w, r, 1)
			default:
				listRelease(w, r, 2)
			}
		})
		if err := listsRelease(t, src, 2, "/ref/"); err != nil {
			t.Errorf("if it minds a query (%v): %v", mindsQuery, err)
		}
	}
}

func TestAServerThatMindsAQueryIsListedWithout(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	body := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	for name, c := range map[string]struct {
		query     string
		otherwise http.HandlerFunc
	}{
		"a signature":      {"sig=s", status(http.StatusForbidden)},
		"a filter":         {"", status(http.StatusBadRequest)},
		"a fault":          {"", status(http.StatusInternalServerError)},
		"not implemented":  {"", status(http.StatusNotImplemented)},
		"part of the name": {"", status(http.StatusNotFound)},
		"part of a prefix": {"", body("[]")},
		"a fallback page":  {"", body("<html>")},
		"another release":  {"v1", func(w http.ResponseWriter, r *http.Request) { listRelease(w, r, 2) }},
	} {
		src := inMemory(t, strings.TrimSuffix("/ref/?"+c.query, "?"), func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == c.query {
				listRelease(w, r, 1)
			} else {
				c.otherwise(w, r)
			}
		})
		if err := listsRelease(t, src, 1, "/ref/"); name == "a fault" {
			t.Run(name, func(t *testing.T) { knownbug.Expect(t, "fresh-query-always-fails", err) })
		} else if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFolderThatMindsAQueryIsListedWithout(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusMovedPermanently} {
		src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/ref/a/" && r.URL.RawQuery != "" {
				w.Header().Set("Location", r.URL.Path)
				w.WriteHeader(status)
			} else if r.URL.RequestURI() == "/ref/b/" { // the others still go past the cache
				listRelease(w, r, 1)
			} else {
				listRelease(w, r, 2)
			}
		})
		if err := listsRelease(t, src, 2, "/ref/"); status == http.StatusNotFound {
			t.Run("not found", func(t *testing.T) { knownbug.Expect(t, "subfolder-minds-fresh-query", err) })
		} else if err != nil {
			t.Errorf("%d: %v", status, err)
		}
	}
}

func TestOnlyListingsGoPastACache(t *testing.T) {
	var err error
	src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ref/" {
			fmt.Fprint(w, `[{"name":"x","type":"file","size":22}]`)
			return
		} else if r.URL.RawQuery != "" {
			err = errors.Join(err, fmt.Errorf("%s %s would have a cache fetch all of it", r.Method, r.URL))
		}
		asNginx(w, 22, 1)
	})
	mustList(t, src)
	src.Seal(t.Context())
	must(t, err)
}

// An agent lists with one source, and reads with another.
func TestASourceThatHasNotListedConfirmsPastACache(t *testing.T) {
	for _, mindsQuery := range []bool{false, true} {
		var queries atomic.Int64
		src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if fresh := r.URL.RawQuery != ""; fresh && mindsQuery {
				queries.Add(1)
				w.WriteHeader(http.StatusNotFound)
			} else if fresh || mindsQuery {
				listRelease(w, r, 2)
			} else {
				fmt.Fprint(w, `[]`) // from before the file came
			}
		}).(*httpSource)
		f := dataset.File{Name: "a/x", Size: 1, Version: `"1-1"`}
		for range 2 {
			must(t, src.confirmListed(t.Context(), f, src.locate(f), time.Now()))
		}
		if n := queries.Load(); n > 1 {
			t.Errorf("a server that minds a query got %d", n)
		}
	}
}

func TestAFileThatDeniesAQueryIsAskedForWithout(t *testing.T) {
	for _, denies := range []bool{false, true} {
		src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/") {
				listRelease(w, r, 1)
			} else if denies && r.URL.RawQuery != "" {
				w.WriteHeader(http.StatusForbidden)
			} else {
				asNginx(w, 22, 1)
			}
		})
		mustList(t, src)
		if f, err := src.Stat(PastCaches(t.Context()), ".done"); err != nil || f.Object != "/ref/.done" {
			t.Errorf("denies %v: %+v, %v", denies, f, err)
		}
	}
}

func TestAFileThatIsNotFoundWithAQueryIsAskedForWithout(t *testing.T) {
	src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/") {
			listRelease(w, r, 1)
		} else if r.URL.RawQuery != "" {
			http.NotFound(w, r)
		} else {
			asNginx(w, 22, 1)
		}
	})
	mustList(t, src)
	_, err := src.Stat(PastCaches(t.Context()), ".done")
	knownbug.Expect(t, "marker-minds-fresh-query", err)
}
