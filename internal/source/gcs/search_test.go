package gcs

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/oauth2"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

func TestADenialHasCredentialsSoughtAgain(t *testing.T) {
	t.Parallel()
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "" {
			w.WriteHeader(http.StatusUnauthorized)
		} else {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer mock.Close()
	b, err := New("vault/a", backend.Options{Endpoint: mock.URL})
	if err != nil {
		t.Fatal(err)
	}
	s := b.(*objects.Bucket).Store.(*store) // whose first search finds nothing
	s.tokens.find = func() oauth2.TokenSource { return oauth2.StaticTokenSource(&oauth2.Token{AccessToken: "late"}) }
	_, first := s.Head(t.Context(), "a")
	if _, second := s.Head(t.Context(), "a"); !backend.Denied(first) || !backend.Absent(second) {
		t.Errorf("got %v, and then %v", first, second)
	}
}
