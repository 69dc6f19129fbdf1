package web_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestWhatPassesForAnEmptyFolder(t *testing.T) {
	t.Parallel()
	const date = "Mon, 02 Jan 2006 15:04:05 GMT"
	listing := func(body string, headers ...string) http.HandlerFunc {
		return Canned(200, body, append(headers, "Content-Type", "application/json; charset=utf-8")...)
	}
	page := func(table string) http.HandlerFunc {
		return Canned(200, `<html><title>Index of /ref/</title>`+table+`<a href="../">..</a></table><script></script></html>`, "Content-Type", "text/html")
	}
	for name, c := range map[string]struct {
		answer http.HandlerFunc
		empty  bool
	}{
		"Caddy's null":       {listing("null\n", "Server", "Caddy", "Last-Modified", date), true},
		"Caddy's dated list": {listing("[]\n", "Server", "Caddy", "Last-Modified", date), true},
		"lighttpd's index":   {page(`<table summary="Directory Listing">`), true},
		"a stored null":      {listing("null\n", "Server", "Caddy", "ETag", `"a"`), false},
		"one with no ETag":   {listing("null\n", "Server", "Caddy", "Accept-Ranges", "bytes"), false},
		"another's null":     {listing("null\n"), false},
		"more than null":     {listing("null\n[1]", "Server", "Caddy"), false},
		"a script's index":   {page("<table>"), false},
	} {
		_, err := MustNew(t, Serve(t, c.answer)+"ref/").Peek(t.Context(), source.Page{Kind: source.FolderPage})
		if (err == nil) != c.empty || errors.Is(err, source.ErrUnsupported) == c.empty {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The stand-in answers as Apache does.
func TestAFileThatIsDatedInTheFuture(t *testing.T) {
	t.Parallel()
	var etag atomic.Value
	var seconds atomic.Int64
	modified := time.Now().Add(2 * time.Hour).Truncate(time.Second)
	strong := fmt.Sprintf(`"6-%x"`, modified.UnixMicro())
	etag.Store("W/" + strong)
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(time.Duration(seconds.Add(1)) * time.Second).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		w.Header().Set("ETag", etag.Load().(string))
		http.ServeContent(w, r, "a.fa", now, strings.NewReader("monday"))
	}))+"a.fa")
	f, sign := MustList(t, src)[0], source.Page{Kind: source.MarkerPage}
	if first, second := MustPeek(t, src, sign), MustPeek(t, src, sign); first != second || f != MustList(t, src)[0] || !source.VersionIsMtime(f) || f.ModTime != modified.UnixNano() {
		t.Errorf("it does not stand still, or does not go by its mtime: %+v", f)
	}
	for _, served := range []string{"W/" + strong, strong} { // before and after its time has come
		if etag.Store(served); string(MustRead(t, src, f, 0, 3)) != "mon" {
			t.Errorf("wrong bytes under %s", served)
		}
	}
	etag.Store(fmt.Sprintf(`W/"6-%x"`, modified.UnixMicro()+1))
	if _, err := src.Open(t.Context(), f, 0, 3); !errors.Is(err, source.ErrChanged) {
		t.Errorf("reading a replaced version: %v", err)
	}
}
