package main

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

// overHTTP returns a plain URL for the object of newGateway, which tells of parts only when it is asked, as S3 does.
func (s *webServer) overHTTP() string {
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		if !(*s.spoil.Load())(answer, r) {
			http.NotFound(w, r)
			return
		}
		for name, values := range answer.Header() {
			if name != "X-Amz-Mp-Parts-Count" || r.FormValue("partNumber") == "1" {
				w.Header()[name] = values
			}
		}
		w.Header().Set("X-Amz-Request-Id", "1")
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	}))
	s.Cleanup(front.Close)
	return front.URL + "/archive/ref"
}

func TestAnObjectOfOnePartThatIsUploadedAgainIsReadOnce(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ http, trustMtime bool }{{true, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s, object := newGateway(t, true)
			url, flag := s.url, fmt.Sprint("--trust-mtime=", c.trustMtime)
			if c.http {
				url = s.overHTTP()
			}
			s.getAlone(0, url, flag)
			object.Store(&gatewayObject{"monday", 1})
			s.getAlone(0, url, flag).await(t, `"read_bytes":6\b`, 1)
			if p := s.getAlone(0, url, flag); bytes.Contains(p.output(), []byte("read_bytes")) {
				t.Errorf("it read the object again:\n%s", p.output())
			}
		})
	}
}

func TestAConstantETagThatOnlyLooksLikeOnePartIsDoubtedOverHTTP(t *testing.T) {
	s, object := newGateway(t, false)
	url := s.overHTTP()
	s.getAlone(0, url)
	object.Store(&gatewayObject{"friday", 1})
	s.getAlone(0, url)
	s.mustHold("", []byte("friday"))
}
