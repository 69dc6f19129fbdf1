package web_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/source"
	"mete/internal/source/sourcetest"
)

// An upload is one version of the file f. With no ETag, it is absent.
type upload struct {
	text, etag string
	written    time.Time
}

func (u upload) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if u.etag == "" {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("ETag", u.etag)
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", u.written, strings.NewReader(u.text))
}

func onNginx(text string, written time.Time) upload {
	return upload{text, fmt.Sprintf(`"%x-%x"`, written.Unix(), len(text)), written}
}

// keptBefore returns a tree whose cache answers every request for f that has no query. queries collects the others.
func keptBefore(t *testing.T, kept, now upload, queries map[string]bool) source.Source {
	return sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "nginx")
		w.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
		switch {
		case r.URL.Path == "/":
			fmt.Fprintf(w, `[{"name":"f","type":"file","size":%d,"mtime":%q}]`, len(now.text), now.written.Format(http.TimeFormat))
		case r.URL.RawQuery == "":
			kept.ServeHTTP(w, r)
		default:
			queries[r.URL.RawQuery] = true
			now.ServeHTTP(w, r)
		}
	})
}

var (
	lastNight = time.Date(2026, 3, 1, 4, 5, 30, 0, time.UTC)
	tonight   = lastNight.Add(24 * time.Hour)
)

func TestAFileWhoseHeadCannotBeCurrentIsFoundAndReadPastTheCache(t *testing.T) {
	t.Parallel()
	apache := fmt.Sprintf(`"3-%x"`, tonight.UnixMicro())
	for name, c := range map[string]struct{ kept, now upload }{
		"older than its entry": {onNginx("old", lastNight), onNginx("new", tonight)},
		"of another size":      {onNginx("ne", tonight), onNginx("new", tonight)},
		"in its first second":  {upload{"ne?", "W/" + apache, tonight}, upload{"new", apache, tonight}},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(tonight.Add(time.Hour)))
				queries := map[string]bool{}
				for range 2 { // nodes
					src := keptBefore(t, c.kept, c.now, queries)
					l, err := src.List(t.Context())
					sourcetest.Must(t, err)
					got := make([]byte, 3)
					if err := (&source.Reader{Source: src, ChunkSize: 100}).Read(t.Context(), l.Files[0], 0, got, nil); err != nil || string(got) != "new" || l.Files[0].Version != c.now.etag {
						t.Errorf("version %s has %q: %v", l.Files[0].Version, got, err)
					}
				}
				if len(queries) != 1 {
					t.Errorf("the cache would fetch the file for each of %v", queries)
				}
			})
		})
	}
}

func TestAReadThatGetsAnotherVersionIsRepeatedPastTheCache(t *testing.T) {
	t.Parallel()
	now := onNginx("newer", tonight)
	for name, c := range map[string]struct {
		kept    upload
		version string
	}{
		"another size":   {onNginx("last", lastNight), ""},
		"too short":      {onNginx("x", lastNight), ""},
		"not there yet":  {upload{}, ""},
		"another ETag":   {onNginx("older", lastNight), now.etag},
		"empty till now": {onNginx("", lastNight), ""},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(tonight.Add(time.Hour)))
				for _, vault := range []upload{now, c.kept} {
					ctx, _ := source.WithDoubt(t.Context(), "job")
					reader, got := &source.Reader{Source: keptBefore(t, c.kept, vault, map[string]bool{}), ChunkSize: 2}, make([]byte, 2)
					err := reader.Read(ctx, dataset.File{Name: "f", Object: "/f", Size: 5, Version: c.version}, 2, got, nil)
					if vault == now && c.kept == (upload{}) && (err == nil || source.Fatal(err)) {
						knownbug.Expect(t, "cached-absence-fails-new-file", err)
					} else if vault == now && (err != nil || string(got) != "we") || vault != now && !source.Fatal(err) {
						t.Errorf("of %q it read %q: %v", vault.text, got, err)
					}
				}
			})
		})
	}
}

func TestAFileIsFoundEmptyWhereItsHeadWent(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tonight.Add(time.Hour)))
		src := keptBefore(t, onNginx("old", lastNight), onNginx("", tonight), map[string]bool{})
		if f, err := src.Stat(source.WithBypass(t.Context(), "key"), "f"); err != nil || f.Size != 0 {
			t.Errorf("it has %d bytes: %v", f.Size, err)
		}
	})
}

func TestAProxyMayDropTheLengthOfAnEmptyFile(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tonight.Add(time.Hour)))
		for _, file := range []upload{onNginx("", tonight), onNginx("new", tonight)} {
			f, err := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodHead {
					file.ServeHTTP(w, r)
					return
				}
				w.Header().Set("ETag", file.etag)
				w.Header().Set("Accept-Ranges", "bytes")
			}).Stat(t.Context(), "f")
			if file.text == "" && (err != nil || f.Size != 0) || file.text != "" && !source.Fatal(err) {
				t.Errorf("%q has %d bytes: %v", file.text, f.Size, err)
			}
		}
	})
}

// Behind a balancer, many tries would let most reads through, and so fail one peer late while the others wait for it.
func TestAReadOfAnotherVersionIsNotTriedOften(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		requests := 0
		src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			requests++
			onNginx("old", lastNight).ServeHTTP(w, r)
		})
		ctx, _ := source.WithDoubt(t.Context(), "job")
		if _, err := src.Open(ctx, dataset.File{Name: "f", Object: "/f", Size: 3, Version: onNginx("new", tonight).etag}, 0, 3); !source.Fatal(err) || requests > 3 {
			t.Errorf("after %d requests: %v", requests, err)
		}
	})
}

// A cache would keep the old versions of the other files under the job's query, if the upload has yet to reach them.
func TestAnAbsentFileSendsNoOtherPastTheCache(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/f" {
				http.NotFound(w, r)
				return
			} else if r.URL.RawQuery != "" {
				t.Errorf("it asked for %s", r.URL)
			}
			onNginx("old", lastNight).ServeHTTP(w, r)
		})
		ctx, _ := source.WithDoubt(t.Context(), "job")
		if _, err := src.Open(ctx, dataset.File{Name: "added", Object: "/added", Size: 3}, 0, 3); !source.Fatal(err) {
			t.Errorf("the absent file gave %v", err)
		}
		answer, err := src.Open(ctx, dataset.File{Name: "f", Object: "/f", Size: 3}, 0, 3)
		sourcetest.Must(t, err)
		answer.Close()
	})
}

func TestAChangeIsReportedThoughTheServerFailsOnQueries(t *testing.T) {
	t.Parallel()
	for _, failures := range []int{1, math.MaxInt} {
		faketime.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(tonight.Add(time.Hour)))
			var queries atomic.Int64
			src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				if r.URL.RawQuery == "" {
					onNginx("other", lastNight).ServeHTTP(w, r)
				} else if queries.Add(1) <= int64(failures) {
					w.WriteHeader(http.StatusServiceUnavailable)
				} else {
					onNginx("new", tonight).ServeHTTP(w, r)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ctx, _ = source.WithDoubt(ctx, "job")
			err := (&source.Reader{Source: src, ChunkSize: 3}).Read(ctx, dataset.File{Name: "f", Object: "/f", Size: 3}, 0, make([]byte, 3), nil)
			if failures == 1 && err != nil || failures > 1 && !errors.Is(err, source.ErrChanged) {
				t.Errorf("after %d queries: %v", queries.Load(), err)
			}
		})
	}
}

func TestAContradictedReadEndsThoughTheServerFailsOnQueries(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tonight.Add(time.Hour)))
		src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery != "" {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			onNginx("new", tonight).ServeHTTP(w, r)
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		ctx, doubt := source.WithDoubt(ctx, "job")
		doubt.Raise()
		_ = (&source.Reader{Source: src, ChunkSize: 3}).Read(ctx, dataset.File{Name: "f", Object: "/f", Size: 3}, 0, make([]byte, 3), nil)
		knownbug.Expect(t, "unanswered-query-holds-failed-job", ctx.Err())
	})
}
