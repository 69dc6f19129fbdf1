package objects

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A Client sends a store's requests. It repeats none, and sends their Authorization header to no other origin.
type Client struct {
	Endpoint *url.URL
	HTTP     *http.Client // beneath the next two
	Reads    *rest.Clock  // for reads of chunks, whose caller watches them
	Patient  rest.Doer    // for all other requests

	uncounted http.RoundTripper // for requests that are not on the vault's bill
}

// NewClient returns a client for the store at an endpoint.
func NewClient(endpoint *url.URL, o backend.Options) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	rest.Tune(transport, o)
	client := &http.Client{Transport: rest.Counted(transport, o), CheckRedirect: rest.CheckRedirect}
	clock := &rest.Clock{Client: client}
	return &Client{Endpoint: endpoint, HTTP: client, Reads: clock, Patient: &rest.PatientClient{Client: clock}, uncounted: transport}
}

// Send sends a request for n bytes from off, or for backend.WholeFile. The answer may have any status.
func (c *Client) Send(req *http.Request, off, n int64) (*http.Response, error) {
	client := c.Patient
	if n != backend.WholeFile {
		client = rest.Shortcutting{Client: c.Reads}
		req.Header.Set("Range", rest.RangeHeader(off, n))
	}
	resp, err := client.Do(req)
	return resp, rest.TransportError(err)
}

// ForTokens returns a client for requests that have secrets in their bodies. It follows no redirect.
func (c *Client) ForTokens() *http.Client {
	return &http.Client{Transport: c.uncounted, Timeout: rest.FirstPatience, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// ParseEndpoint reports false for a URL that is not HTTP's, or that may hold a secret. It drops a final slash.
func ParseEndpoint(endpoint string) (*url.URL, bool) {
	u, err := url.Parse(strings.TrimSuffix(endpoint, "/"))
	return u, err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && !strings.ContainsAny(endpoint, "@?#")
}

// ErrGarbled is for an answer that is not in the store's format. It may pass.
var ErrGarbled = errors.New("its answer is not in the store's format, as during maintenance; if that lasts, check the store's address")

// DecodeJSON reads an answer into v, and closes it.
func DecodeJSON(resp *http.Response, v any) error {
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, backend.MaxAnswerBytes+1))
	switch {
	case err != nil:
		return fmt.Errorf("the vault's answer was cut off: %w", err)
	case len(body) > backend.MaxAnswerBytes:
		return backend.ErrAnswerTooLarge
	case json.Unmarshal(body, v) != nil:
		return ErrGarbled
	}
	return nil
}

// IssuerRefused is the error for a refused request for a token. It is no backend.Refusal, since it says nothing about what the vault holds.
func IssuerRefused(status int) error {
	if backend.Fatal(backend.Refused(&http.Response{StatusCode: status})) {
		return fmt.Errorf("its issuer answered %d %s: %w; check this peer's credentials and clock", status, http.StatusText(status), backend.ErrDenied)
	}
	return fmt.Errorf("its issuer answered %d %s", status, http.StatusText(status))
}
