package gcs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
	"mete/internal/textfile"
)

const scope = "https://www.googleapis.com/auth/devstorage.read_only"

// tokens are a peer's. The library keeps each until it reckons that it has lapsed, so only a new supply can drop one.
type tokens struct {
	find    finder
	current atomic.Pointer[supply]
}

// A finder returns a new source of tokens, or nil if the peer has no credentials, which a public bucket does not need.
type finder func() oauth2.TokenSource

// A supply gives tokens until the store refuses one.
type supply struct {
	source  func() oauth2.TokenSource
	onTrial atomic.Bool // it follows a refusal, and the store has yet to take a token of it
}

func newTokens(file string, atGoogle bool, client *http.Client) (*tokens, error) {
	find, err := newFinder(file, atGoogle, client)
	if err != nil {
		return nil, err
	}
	t := &tokens{find: find}
	t.current.Store(&supply{source: sync.OnceValue(find)})
	return t, nil
}

// mayHaveLapsed takes the status of the store's answer to a token. It reports whether the token was refused, and a new one may not be.
func (t *tokens) mayHaveLapsed(from *supply, token *oauth2.Token, status int) bool {
	if status != http.StatusUnauthorized {
		from.onTrial.Store(false)
		return false
	}
	t.replace(from)
	return !from.onTrial.Load() || !token.Valid()
}

// replace has credentials sought again, unless that supply has been replaced already.
func (t *tokens) replace(refused *supply) {
	next := &supply{source: sync.OnceValue(t.find)}
	next.onTrial.Store(true)
	t.current.CompareAndSwap(refused, next)
}

// newFinder takes credentials from a file. With none it uses Google's default credentials, but only for Google's own endpoint.
func newFinder(file string, atGoogle bool, client *http.Client) (finder, error) {
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, client)
	if file == "" && atGoogle {
		file = os.Getenv("GOOGLE_APPLICATION_CREDENTIALS")
	}
	if file == "" {
		return func() oauth2.TokenSource {
			if !atGoogle {
				return nil
			} else if found, err := google.FindDefaultCredentials(ctx, scope); err == nil {
				return found.TokenSource
			}
			return nil
		}, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, backend.UnreadableCredentials(err)
	}
	find := func() oauth2.TokenSource {
		//lint:ignore SA1019 The call is deprecated for files from strangers. This one is the operator's own, and may be of any type.
		found, err := google.CredentialsFromJSON(ctx, text, scope)
		if err != nil {
			return nil
		}
		return found.TokenSource
	}
	if find() == nil {
		return nil, errors.New("the file in --credentials or GOOGLE_APPLICATION_CREDENTIALS must hold Google's JSON credentials, such as a service account's key")
	}
	return find, nil
}

// get returns a fresh token, or nil if there are no credentials. The library takes no context, so its request may outlive the call.
func (s *supply) get(ctx context.Context) (*oauth2.Token, error) {
	var token *oauth2.Token
	done := make(chan error, 1)
	go func() {
		var err error
		if source := s.source(); source != nil {
			token, err = source.Token()
		}
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		if err != nil {
			return nil, fmt.Errorf("cannot get a Google token: %w", explainToken(err))
		}
		return token, nil
	}
}

// statusInText matches the library's words for a refusal of federated or impersonated credentials, which has no type.
var statusInText = regexp.MustCompile(`status code (\d{3})`)

// explainToken reduces an issuer's refusal to its status, as the rest may quote the request.
func explainToken(err error) error {
	var status int
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		status = refused.Response.StatusCode
	} else if m := statusInText.FindStringSubmatch(err.Error()); m != nil {
		status, _ = strconv.Atoi(m[1])
	} else {
		return rest.TransportError(err)
	}
	return objects.IssuerRefused(status)
}
