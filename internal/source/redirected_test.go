package source_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// A hub redirects to a store, with a signature that counts the ranges served so far. spoil may answer for the store.
type hub struct {
	spoil                func(w http.ResponseWriter, r *http.Request, age int64) bool
	moved                atomic.Bool
	asked, tried, served atomic.Int64 // GETs
}

// read reads the file in twenty ranges.
func (h *hub) read(t *testing.T) (*source.Reader, int64) {
	data := RandomBytes(20 * Chunk)
	src := InMemoryAt(t, "http://ada:"+Secret+"@hub/latest", source.Options{}, func(w http.ResponseWriter, r *http.Request) {
		isRead := map[bool]int64{true: 1}[r.Method == http.MethodGet]
		if r.URL.Host == "hub" {
			h.asked.Add(isRead)
			w.Header().Set("Location", fmt.Sprintf("http://store/%t?Expires=1&Signature=%d", h.moved.Load(), h.served.Load()))
			w.WriteHeader(http.StatusFound)
			return
		} else if r.Header.Get("Authorization") != "" {
			t.Error("the store was sent the hub's credentials")
		}
		var signed int64
		fmt.Sscan(r.URL.Query().Get("Signature"), &signed)
		if h.tried.Add(isRead); isRead == 0 || h.spoil == nil || !h.spoil(w, r, h.served.Load()-signed) {
			h.served.Add(isRead)
			w.Header().Set("ETag", `"v"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		}
	})
	reader, books := CountingReader(src)
	f, got := MustList(t, src)[0], make([]byte, len(data))
	for at := 0; at < len(data); at += Chunk {
		Must(t, reader.Read(t.Context(), f, int64(at), got[at:at+Chunk], nil))
	}
	if !bytes.Equal(got, data) {
		t.Error("the copy is wrong")
	}
	return reader, books.Load()
}

func TestReadsReuseARedirectUntilItFails(t *testing.T) {
	t.Parallel()
	after := func(life int64, answer http.HandlerFunc) func(http.ResponseWriter, *http.Request, int64) bool {
		return func(w http.ResponseWriter, r *http.Request, age int64) bool {
			if age >= life {
				answer(w, r)
			}
			return age >= life
		}
	}
	for name, c := range map[string]struct {
		*hub
		asked, tried, charged int64
	}{
		"it lasts":                {new(hub), 1, 20, 20},
		"it expires":              {&hub{spoil: after(5, Canned(403, ""))}, 4, 23, 20},
		"it is good only once":    {&hub{spoil: after(1, Canned(404, ""))}, 20, 23, 20},
		"it becomes a login page": {&hub{spoil: after(10, Canned(200, strings.Repeat("?", Chunk)))}, 2, 21, 21},
	} {
		faketime.Test(t, func(t *testing.T) {
			if _, charged := c.read(t); c.hub.asked.Load() != c.asked || c.hub.tried.Load() != c.tried || charged != c.charged {
				t.Errorf("%s: %d requests to the hub, %d to the store, and %d chunks counted", name, c.hub.asked.Load(), c.hub.tried.Load(), charged)
			}
		})
	}
}

func TestARedirectThatHasMovedIsNoticedAtTheEnd(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		for _, moved := range []bool{false, true} {
			h := new(hub)
			reader, _ := h.read(t)
			if h.moved.Store(moved); errors.Is(reader.StillLeads(t.Context()), source.ErrChanged) != moved {
				t.Errorf("moved: %t, but it was taken otherwise", moved)
			}
		}
	})
}
