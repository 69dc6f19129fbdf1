package gcs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"cloud.google.com/go/compute/metadata"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
	"mete/internal/textfile"
)

// AnonymousEnv names the variable that, set to 1, reads a public bucket without the credentials that the machine has.
// It gains no speed. It is off because a machine with no credentials is anonymous anyway; set it where they exist but cannot work.
// See journal/real-clouds.md.
const AnonymousEnv = "METE_GCS_ANONYMOUS"

const (
	readScope  = "https://www.googleapis.com/auth/devstorage.read_only"
	writeScope = "https://www.googleapis.com/auth/devstorage.read_write"
	// impersonationScope is what an account needs to ask for another account's token.
	impersonationScope = "https://www.googleapis.com/auth/cloud-platform"
)

// tokens are a peer's. The library keeps each until it reckons that it has lapsed, so only a new supply can drop one.
type tokens struct {
	find     finder
	issuer   *witness
	current  atomic.Pointer[supply]
	hadToken atomic.Bool
}

// A finder returns a new source of tokens, or nil if the peer has no credentials, which a public bucket does not need.
type finder func() oauth2.TokenSource

// A supply gives tokens until the store refuses one.
type supply struct {
	source  func() oauth2.TokenSource
	onTrial atomic.Bool // it follows a refusal, and the store has yet to take a token of it
}

func newTokens(o backend.Options, scope string, client *http.Client) (*tokens, error) {
	t := &tokens{issuer: &witness{next: client.Transport}}
	client.Transport = t.issuer
	var err error
	if t.find, err = newFinder(context.WithValue(context.Background(), oauth2.HTTPClient, client), o, scope); err != nil {
		return nil, err
	}
	t.current.Store(&supply{source: sync.OnceValue(t.find)})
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

func anonymous() bool {
	set, _ := strconv.ParseBool(os.Getenv(AnonymousEnv))
	return set
}

// CredentialsFile returns the file that a peer's credentials come from, or would if it existed.
// Google's default files are used only for Google's own endpoint.
func CredentialsFile(o backend.Options) string {
	switch {
	case anonymous():
		return ""
	case o.CredentialsFile != "" || emulator(o) != "":
		return o.CredentialsFile
	}
	return cmp.Or(os.Getenv("GOOGLE_APPLICATION_CREDENTIALS"), loginFile())
}

// loginFile is where 'gcloud auth application-default login' saves credentials.
func loginFile() string {
	home, _ := os.UserHomeDir()
	return filepath.Join(home, ".config", "gcloud", "application_default_credentials.json")
}

// newFinder takes credentials from their file, or else from the Google machine that this is.
func newFinder(ctx context.Context, o backend.Options, scope string) (finder, error) {
	file := CredentialsFile(o)
	if file == "" {
		return func() oauth2.TokenSource { return nil }, nil
	}
	text, err := textfile.Read(file)
	if err != nil && o.CredentialsFile == "" && file == loginFile() {
		return func() oauth2.TokenSource {
			if found, err := google.FindDefaultCredentials(ctx, scope); err == nil {
				return &machineTokens{source: found.TokenSource}
			}
			return nil
		}, nil
	} else if err != nil {
		return nil, backend.UnreadableCredentials(err)
	}
	var kind struct{ Type google.CredentialsType }
	if json.Unmarshal(text, &kind); kind.Type == google.ImpersonatedServiceAccount {
		scope = impersonationScope // the library asks for one scope for both accounts
	}
	find := func() oauth2.TokenSource {
		found, err := google.CredentialsFromJSONWithType(ctx, text, kind.Type, scope)
		if err != nil || kind.Type == "" {
			return nil
		}
		return found.TokenSource
	}
	if find() == nil {
		return nil, errors.New("the file in --credentials or GOOGLE_APPLICATION_CREDENTIALS, or else that of 'gcloud auth application-default login', " +
			"must hold Google's JSON credentials, such as a service account's key")
	}
	return find, nil
}

// machineTokens come from a Google machine's metadata server, which the library asks with a client of its own.
type machineTokens struct {
	source oauth2.TokenSource
	none   bool // the machine has no service account, or the pod is bound to none
}

// Token returns nil if the machine has none to give. It is not safe for concurrent use.
func (m *machineTokens) Token() (*oauth2.Token, error) {
	if m.none {
		return nil, nil
	}
	token, err := m.source.Token()
	if _, m.none = errors.AsType[metadata.NotDefinedError](err); m.none || err == nil {
		return token, nil
	} else if refused, ok := errors.AsType[*metadata.Error](err); ok {
		err = objects.IssuerRefused(refused.Code)
	}
	return nil, backend.Mark(err, errFromIssuer)
}

// errFromIssuer marks the errors that arose in asking for a token, and not in the credentials themselves.
var errFromIssuer = errors.New("the issuer gave no token")

// A witness notes how the last request for a token fared. The library reduces most errors to text, which may quote the request.
type witness struct {
	next http.RoundTripper

	mu      sync.Mutex // is held for a whole call of the library, which sends its requests from the caller's goroutine
	outcome error
}

func (w *witness) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := w.next.RoundTrip(req)
	switch {
	case err != nil:
		w.outcome = rest.TransportError(err)
	case resp.StatusCode >= http.StatusMultipleChoices:
		w.outcome = objects.IssuerRefused(resp.StatusCode)
	default:
		w.outcome = errors.New("its issuer's answer was cut off, or held no token") // if the library then fails
	}
	return resp, err
}

// token asks a source for a token.
func (w *witness) token(source oauth2.TokenSource) (*oauth2.Token, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.outcome = nil
	token, err := source.Token()
	if err != nil && w.outcome != nil {
		err = backend.Mark(w.outcome, errFromIssuer)
	}
	return token, err
}

// get returns a fresh token, or nil if there are no credentials. The library takes no context, so its request may outlive the call.
func (t *tokens) get(ctx context.Context, from *supply) (*oauth2.Token, error) {
	var token *oauth2.Token
	done := make(chan error, 1)
	go func() {
		var err error
		if source := from.source(); source != nil {
			token, err = t.issuer.token(source)
		}
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		return token, t.explain(err)
	}
}

// explain makes a fault in the credentials themselves final, unless they have worked before: a file that they name may be in mid-renewal.
func (t *tokens) explain(err error) error {
	switch {
	case err == nil:
		t.hadToken.Store(true)
		return nil
	case !errors.Is(err, errFromIssuer) && !t.hadToken.Load():
		err = fmt.Errorf("%w: this peer's credentials cannot be used (%.200v); check their file, or set %s=1 for a public bucket", backend.ErrDenied, err, AnonymousEnv)
	}
	return fmt.Errorf("cannot get a Google token: %w", err)
}
