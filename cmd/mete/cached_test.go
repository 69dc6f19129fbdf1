package main

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHiddenMarkerThatACacheKeepsDoesNotEndAnUpload(t *testing.T) {
	s := newWebServer(t, 1)
	var written atomic.Int64 // when the marker was, for all that the cache knows
	s.spoil.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		at := written.Load()
		if r.URL.Path != "/.done" || at == 0 {
			return false
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x-0"`, at))
		http.ServeContent(w, r, "", time.Unix(at, 0), strings.NewReader(""))
		return true
	}))
	s.publish("a", []byte("one"))
	s.publish("b", []byte("one"))
	agent := s.startAgent("--marker", ".done", "--trust-mtime")
	agent.await(t, "lacks its marker", 1)
	written.Store(1e9)
	agent.await(t, `"switched"`, 1)

	s.publish("a", []byte("second"))
	for starts := 1; starts >= 0; starts-- { // the agent that knew the marker, and then one that is new to it
		agent.await(t, `(?s)a cache may|`+strings.Repeat(`"start".*`, starts+1), 1)
		if !bytes.Contains(agent.output(), []byte("a cache may")) {
			t.Fatalf("it took half an upload:\n%s", agent.output())
		}
		if starts > 0 {
			agent.kill()
			agent = s.startAgent("--marker", ".done", "--trust-mtime")
		}
	}
	s.publish("b", []byte("second"))
	written.Store(1e9 + 1)
	agent.await(t, `"switched"`, 1)
	s.mustHold("current/b", []byte("second"))
}

func TestAnOldSealThatACacheKeepsHidesNothingThatTheNewOneAdds(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("monday", []byte("acgt"))
	s.seal("--from", "data")
	s.publish("tuesday", []byte("tgca"))
	s.publish(".index", []byte("of tuesday"))
	s.getAlone(1, s.url, "--trust-mtime").await(t, "a cache may hide a newer one.*add --skip-unfit-seal", 1)
	s.getAlone(0, s.url, "--trust-mtime", "--skip-unfit-seal")
}
