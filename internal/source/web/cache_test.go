package web_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/source/web"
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
func listsRelease(t *testing.T, src source.Source, release int, object string) error {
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
	t.Parallel()
	for _, c := range []struct{ url, object string }{
		{"/ref/", "/ref/"}, {"/ref/?token=t", "/ref/"}, {"/drops-query/ref/", "/ref/"}, {"/keeps-query/ref/", "/ref/"},
	} {
		src := InMemory(t, c.url, func(w http.ResponseWriter, r *http.Request) {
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
	t.Parallel()
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ref/a/" {
			listRelease(w, r, 1)
		} else {
			listRelease(w, r, 2)
		}
	})
	knownbug.Expect(t, "reverse-cache-mixes-tree", listsRelease(t, src, 2, "/ref/"))
}

func TestACacheIsNotAskedWhileItsVaultIsAway(t *testing.T) {
	t.Parallel()
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			listRelease(w, r, 1)
		}
	})
	if _, err := src.List(t.Context()); err == nil || source.Fatal(err) {
		t.Errorf("the listing ends with %v", err)
	}
}

// behindCache is a vault with release 2, behind a cache that has kept a folder of release 1. While fault is set, that answers for the vault.
func behindCache(t *testing.T, fault *atomic.Pointer[http.HandlerFunc]) source.Source {
	return InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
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
	t.Parallel()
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
			faketime.Test(t, func(t *testing.T) {
				var fault atomic.Pointer[http.HandlerFunc]
				fault.Store(&h)
				src := behindCache(t, &fault)
				if _, err := src.List(t.Context()); err == nil || source.Fatal(err) {
					t.Errorf("the listing ends with %v", err)
				}
				fault.Store(nil)
				Must(t, listsRelease(t, src, 2, "/ref/"))
			})
		})
	}
}

// The vault refuses everything for a while, and nginx's cache, or one that gives an Age, still answers for the plain names.
func TestADenialThatPassesLeavesNoListingToACache(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]http.HandlerFunc{
		"403": status(http.StatusForbidden), "404": status(http.StatusNotFound), "a page": body("<html>"), "nothing": body("[]"),
	} {
		for header, value := range map[string]string{"Server": "nginx/1.22.1", "Age": "0"} {
			faketime.Test(t, func(t *testing.T) {
				var over atomic.Bool
				src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
					if w.Header().Set(header, value); r.URL.RequestURI() == "/ref/a/" {
						listRelease(w, r, 1)
					} else if r.URL.RawQuery != "" && !over.Load() {
						h(w, r)
					} else {
						listRelease(w, r, 2)
					}
				})
				wantsTrustCache(t, name+" with "+header, src)
				over.Store(true)
				Must(t, listsRelease(t, src, 2, "/ref/"))
			})
		}
	}
}

// This cache sends neither Server nor Age.
func TestADenialThatPassesLeavesNoListingToACacheThatGivesNoSign(t *testing.T) {
	t.Parallel()
	var fault atomic.Pointer[http.HandlerFunc]
	fault.Store(new(status(http.StatusForbidden)))
	var mixed error
	if l, err := behindCache(t, &fault).List(t.Context()); err == nil {
		if f, _ := dataset.Find(l.Files, "a/x"); f.Version != `"2"` {
			mixed = fmt.Errorf("a/x is listed as %+v", f)
		}
	}
	knownbug.Expect(t, "fresh-listing-falls-back-to-cache", mixed)
}

// wantsTrustCache demands that a listing ends, and names the flag.
func wantsTrustCache(t *testing.T, name string, src source.Source) {
	t.Helper()
	if _, err := ListToTheEnd(t, src); !source.Fatal(err) || !strings.Contains(err.Error(), "--trust-cache") {
		t.Errorf("%s: the listing ends with %v", name, err)
	}
}

// trusting is a source under --trust-cache.
func trusting(src source.Source) source.Source {
	serverOf(src).Options().TrustCache = true
	return src
}

func status(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
}

func body(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
}

// The URL, or the one that it is redirected to, has a query of its own. A cache keeps a folder of release 1 under that for a minute.
func TestAQueryOfItsOwnLeavesNoListingToACache(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"/ref/?v=7", "/to/v=7/ref/", "/to/token=t/ref/"} {
		faketime.Test(t, func(t *testing.T) {
			expires := time.Now().Add(time.Minute)
			l, err := ListToTheEnd(t, InMemory(t, url, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Server", "nginx")
				if rest, ok := strings.CutPrefix(r.URL.Path, "/to/"); ok {
					query, path, _ := strings.Cut(rest, "/")
					http.Redirect(w, r, "/"+path+"?"+query, http.StatusFound)
				} else if r.URL.Path == "/ref/a/" && len(r.URL.Query()) == 1 && time.Now().Before(expires) {
					listRelease(w, r, 1)
				} else {
					listRelease(w, r, 2)
				}
			}))
			if f, _ := dataset.Find(l.Files, "a/x"); err != nil || f.Version != `"2"` {
				t.Errorf("%s: a/x is listed as %+v: %v", url, f, err)
			}
		})
	}
}

func TestACachesRedirectLeadsNoListingToAnOldRelease(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		wantsTrustCache(t, "redirected", InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host == "other" {
				listRelease(w, r, 1)
			} else if w.Header().Set("Server", "nginx"); r.URL.RawQuery != "" {
				w.WriteHeader(http.StatusForbidden)
			} else {
				http.Redirect(w, r, "http://other/v1"+r.URL.Path, http.StatusFound)
			}
		}))
	})
}

func TestAListingThatACacheOwnsToHavingKeptIsRefused(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		vault := func(age string) source.Source {
			return InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(5 * time.Second)
				w.Header().Set("Age", age)
				listRelease(w, r, 1)
			})
		}
		wantsTrustCache(t, "old", vault("60"))
		Must(t, listsRelease(t, trusting(vault("60")), 1, "/ref/"))
		Must(t, listsRelease(t, vault("6"), 1, "/ref/")) // as long as the vault took
	})
}

func TestATreeWithAQueryIsListedThoughNoTwoRequestsInARowAreAnswered(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		_, err := ListToTheEnd(t, InMemory(t, "/ref/a/?v=7", func(w http.ResponseWriter, r *http.Request) {
			if busy.Swap(!busy.Load()) {
				w.WriteHeader(http.StatusTooManyRequests)
			} else {
				listRelease(w, r, 1)
			}
		}))
		Must(t, err)
	})
}

func TestAnEmptyTreeOnNginxIsListed(t *testing.T) {
	t.Parallel()
	MustList(t, InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "nginx")
		fmt.Fprint(w, "[]")
	}))
}

func TestARedirectToAnotherHostLeavesNoListingToACache(t *testing.T) {
	t.Parallel()
	for _, mindsQuery := range []bool{false, true} {
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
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
	t.Parallel()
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
		vault := func(server string) source.Source {
			return InMemory(t, strings.TrimSuffix("/ref/?"+c.query, "?"), func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("Server", server); r.URL.RawQuery == c.query {
					listRelease(w, r, 1)
				} else {
					c.otherwise(w, r)
				}
			})
		}
		if err := listsRelease(t, vault("plain"), 1, "/ref/"); name == "a fault" { // which may pass
			if err == nil || source.Fatal(err) || !strings.Contains(err.Error(), "--trust-cache") {
				t.Errorf("%s: %v", name, err)
			}
		} else if err != nil {
			t.Errorf("%s: %v", name, err)
		} else {
			faketime.Test(t, func(t *testing.T) { wantsTrustCache(t, name, vault("nginx")) })
		}
		if err := listsRelease(t, trusting(vault("nginx")), 1, "/ref/"); err != nil {
			t.Errorf("%s, with the flag: %v", name, err)
		}
	}
}

func TestAFolderThatMindsAQueryIsListedWithout(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusMovedPermanently} {
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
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
			wantsTrustCache(t, "not found", src) // so answers a folder that has just gone, while a cache still lists it
		} else if err != nil {
			t.Errorf("%d: %v", status, err)
		}
	}
}

// So does a folder answer that has just gone, or is now denied, while a cache still has its listing.
func TestAFolderThatMindsAQueryOnNginxIsListedOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusMovedPermanently} {
		faketime.Test(t, func(t *testing.T) {
			src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("Server", "nginx"); r.URL.Path == "/ref/a/" && r.URL.RawQuery != "" {
					w.Header().Set("Location", r.URL.Path)
					w.WriteHeader(status)
				} else {
					listRelease(w, r, 2)
				}
			})
			wantsTrustCache(t, fmt.Sprint(status), src)
			Must(t, listsRelease(t, trusting(src), 2, "/ref/"))
		})
	}
}

func TestOnlyListingsGoPastACache(t *testing.T) {
	t.Parallel()
	var err error
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ref/" {
			fmt.Fprint(w, `[{"name":"x","type":"file","size":22}]`)
			return
		} else if r.URL.RawQuery != "" {
			err = errors.Join(err, fmt.Errorf("%s %s would have a cache fetch all of it", r.Method, r.URL))
		}
		AsNginx(w, 22, 1)
	})
	MustList(t, src)
	src.Seal(t.Context())
	Must(t, err)
}

// An agent lists with one source, and reads with another.
func TestASourceThatHasNotListedConfirmsPastACache(t *testing.T) {
	t.Parallel()
	for _, mindsQuery := range []bool{false, true} {
		var queries atomic.Int64
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if fresh := r.URL.RawQuery != ""; fresh && mindsQuery {
				queries.Add(1)
				w.WriteHeader(http.StatusNotFound)
			} else if fresh || mindsQuery {
				listRelease(w, r, 2)
			} else {
				fmt.Fprint(w, `[]`) // from before the file came
			}
		})
		f := dataset.File{Name: "a/x", Size: 1, Version: `"1-1"`}
		for range 2 {
			Must(t, serverOf(src).ConfirmListed(t.Context(), f))
		}
		if n := queries.Load(); n > 1 {
			t.Errorf("a server that minds a query got %d", n)
		}
	}
}

func TestAFileThatDeniesAQueryIsAskedForWithout(t *testing.T) {
	t.Parallel()
	for _, denies := range []bool{false, true} {
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/") {
				listRelease(w, r, 1)
			} else if denies && r.URL.RawQuery != "" {
				w.WriteHeader(http.StatusForbidden)
			} else {
				AsNginx(w, 22, 1)
			}
		})
		MustList(t, src)
		if f, err := statPastCaches(t.Context(), src, ".done"); err != nil || f.Object != "/ref/.done" {
			t.Errorf("denies %v: %+v, %v", denies, f, err)
		}
	}
}

// filesAnswerAQuery has listed a tree whose folders take a query, and whose files answer one with this status.
func filesAnswerAQuery(t *testing.T, o source.Options, status int) source.Source {
	src := InMemoryWith(t, "/ref/", o, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/") {
			listRelease(w, r, 1)
		} else if r.URL.RawQuery != "" {
			w.WriteHeader(status)
		} else {
			AsNginx(w, 22, 1)
		}
	})
	MustList(t, src)
	return src
}

func TestAFileThatTheVaultDeniesIsNotTakenFromACache(t *testing.T) {
	t.Parallel()
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Server", "nginx"); strings.HasSuffix(r.URL.Path, "/") {
			listRelease(w, r, 1)
		} else if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusForbidden)
		} else {
			AsNginx(w, 22, 1)
		}
	})
	MustList(t, src)
	if f, err := statPastCaches(t.Context(), src, ".done"); !errors.Is(err, source.ErrDenied) {
		t.Errorf("%+v, %v", f, err)
	}
}

// The cache has kept a redirect to the last release, which has its marker.
func TestACachesRedirectVouchesForNoMarker(t *testing.T) {
	t.Parallel()
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Host == "other" {
			AsNginx(w, 22, 1)
		} else if w.Header().Set("Server", "nginx"); strings.HasSuffix(r.URL.Path, "/") {
			listRelease(w, r, 2)
		} else if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusForbidden)
		} else {
			http.Redirect(w, r, "http://other/v1"+r.URL.Path, http.StatusFound)
		}
	})
	MustList(t, src)
	if f, err := statPastCaches(t.Context(), src, ".done"); !errors.Is(err, source.ErrDenied) {
		t.Errorf("%+v, %v", f, err)
	}
}

// nginx redirects each file to a signed URL, on a store that refuses any further parameter.
func TestAMarkerIsSeenBehindASignedRedirect(t *testing.T) {
	t.Parallel()
	const now = "http://store/v2"
	for name, c := range map[string]struct {
		plainTo       string // where the plain name is redirected
		header, value string // of the store's answers
		seen          bool
	}{
		"with no cache":                     {now, "Server", "AmazonS3", true},
		"by a kept redirect":                {"http://store/v1", "Server", "AmazonS3", false},
		"by a kept redirect to other hosts": {"http://old/v2", "Server", "AmazonS3", false},
		"from the store's cache":            {now, "Age", "0", false},
		"from a store that is nginx":        {now, "Server", "nginx", false},
	} {
		var signatures atomic.Int64
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host != "vault" {
				if w.Header().Set(c.header, c.value); len(r.URL.Query()) > 1 {
					w.WriteHeader(http.StatusForbidden)
				} else {
					AsNginx(w, 22, 1)
				}
			} else if w.Header().Set("Server", "nginx"); strings.HasSuffix(r.URL.Path, "/") {
				listRelease(w, r, 2)
			} else {
				to := now
				if r.URL.RawQuery == "" {
					to = c.plainTo
				}
				http.Redirect(w, r, fmt.Sprintf("%s%s?X-Amz-Signature=%d", to, r.URL.Path, signatures.Add(1)), http.StatusFound)
			}
		})
		MustList(t, src)
		if f, err := statPastCaches(t.Context(), src, ".done"); c.seen && err != nil || !c.seen && !errors.Is(err, source.ErrDenied) {
			t.Errorf("%s: %+v, %v", name, f, err)
		}
	}
}

// The vault now leads to release 2, which has no marker yet. The cache has kept the way to release 1.
func TestAKeptRedirectToAPlaceThatLooksAlikeVouchesForNoMarker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ to, canonical string }{
		"--canonical hides the path":       {"http://store/v%d/.done?X-Amz-Signature=s", "/ref/"},
		"--canonical hides the query":      {"http://store/.done?release=%d", "/ref/"},
		"a token also chooses the release": {"http://store/.done?token=%d", ""},
	} {
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Host == "store" && len(r.URL.Query()) > 1:
				w.WriteHeader(http.StatusForbidden)
			case r.URL.String() == fmt.Sprintf(c.to, 1):
				AsNginx(w, 22, 1)
			case r.URL.Host == "store":
				w.WriteHeader(http.StatusNotFound)
			default:
				if w.Header().Set("Server", "nginx"); strings.HasSuffix(r.URL.Path, "/") {
					listRelease(w, r, 2)
				} else if r.URL.RawQuery == "" {
					http.Redirect(w, r, fmt.Sprintf(c.to, 1), http.StatusFound)
				} else {
					http.Redirect(w, r, fmt.Sprintf(c.to, 2), http.StatusFound)
				}
			}
		})
		serverOf(src).Options().Canonical = c.canonical
		MustList(t, src)
		if f, err := statPastCaches(t.Context(), src, ".done"); !source.Absent(err) && !source.Denied(err) {
			t.Errorf("%s: %+v, %v", name, f, err)
		}
	}
}

// So answers a marker that has been removed, while a cache still has it.
func TestAFileThatIsNotFoundWithAQueryIsTakenOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	if _, err := statPastCaches(t.Context(), filesAnswerAQuery(t, source.Options{}, http.StatusNotFound), ".done"); !source.Absent(err) || !strings.Contains(err.Error(), "--trust-cache") {
		t.Error(err)
	}
	_, err := statPastCaches(t.Context(), filesAnswerAQuery(t, source.Options{TrustCache: true}, http.StatusNotFound), ".done")
	Must(t, err)
}

func serverOf(src source.Source) *web.Server { return src.(WebSource).Server }

func statPastCaches(ctx context.Context, src source.Source, name string) (dataset.File, error) {
	return src.With(source.StatOptions{PastCaches: true}).Stat(ctx, name)
}
