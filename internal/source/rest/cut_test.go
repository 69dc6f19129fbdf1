package rest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestACutAnswerOfAnotherGenerationIsNotHeldBack(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Goog-Generation", r.URL.Path[1:])
		w.Header().Set("Content-Length", "20")
		if io.WriteString(w, "0123456789"); r.URL.Path == "/1" {
			io.WriteString(w, "0123456789")
		}
	}))
	defer server.Close()
	client := http.Client{Transport: guardRepeats(http.DefaultTransport.(*http.Transport))}
	for _, path := range []string{"/1", "/2"} {
		resp, err := client.Get(server.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(resp.Body); len(got) < 10 {
			t.Errorf("%s gave %q", path, got)
		}
		resp.Body.Close()
	}
}
