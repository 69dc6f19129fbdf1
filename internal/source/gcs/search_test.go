package gcs

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"cloud.google.com/go/compute/metadata"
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

type failingSource struct{ err error }

func (f failingSource) Token() (*oauth2.Token, error) { return nil, f.err }

func TestAGoogleMachineThatGivesNoToken(t *testing.T) {
	t.Parallel()
	for what, c := range map[string]struct {
		err              error
		anonymous, final bool
	}{
		"no service account": {err: metadata.NotDefinedError("token"), anonymous: true},
		"a denied binding":   {err: &metadata.Error{Code: http.StatusForbidden}, final: true},
		"a busy server":      {err: &metadata.Error{Code: http.StatusServiceUnavailable}},
		"no answer":          {err: io.ErrUnexpectedEOF},
	} {
		machine := &machineTokens{source: failingSource{c.err}}
		token, err := (&tokens{issuer: new(witness)}).get(t.Context(), &supply{source: func() oauth2.TokenSource { return machine }})
		if token != nil || (err == nil) != c.anonymous || backend.Fatal(err) != c.final {
			t.Errorf("%s: %v", what, err)
		}
	}
}
