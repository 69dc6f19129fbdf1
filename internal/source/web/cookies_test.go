package web_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/source/sourcetest"
)

func TestARedirectsCookieReturnsOnlyToItsOrigin(t *testing.T) {
	t.Parallel()
	store := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Cookies()) > 0 {
			t.Errorf("another port was sent %v", r.Cookies())
		}
		w.Header().Set("Set-Cookie", "server=old")
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("data"))
	}))
	var admitted atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/admit":
			admitted.Add(1)
			Canned(302, "", "Location", "/file", "Set-Cookie", "admitted=1; Path=/")(w, r)
		case r.Header.Get("Cookie") == "admitted=1":
			Canned(302, "", "Location", store+"file")(w, r)
		default:
			Canned(302, "", "Location", "/admit")(w, r)
		}
	}))+"file")
	if got := MustRead(t, src, MustList(t, src)[0], 1, 3); string(got) != "ata" || admitted.Load() != 1 {
		t.Errorf("read %q, and was admitted %d times", got, admitted.Load())
	}
}
