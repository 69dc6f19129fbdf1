package gcs

import (
	"net/http"
	"net/url"

	"mete/internal/source/backend"
)

// A Connection sends requests that write to a bucket, with the endpoint and the credentials that New would use.
type Connection struct {
	Endpoint    *url.URL
	Bucket, Key string

	store *store
}

// Connect takes "BUCKET/NAME". It contacts no server.
func Connect(location string, o backend.Options) (*Connection, error) {
	s, err := newStore(location, o, writeScope)
	if err != nil {
		return nil, err
	}
	return &Connection{Endpoint: s.client.Endpoint, Bucket: s.bucket, Key: s.key, store: s}, nil
}

// Do makes one attempt at a request. It adds a token, and the project that pays.
// An answer with an error status becomes a backend.Refusal.
func (c *Connection) Do(req *http.Request) (*http.Response, error) {
	if query := req.URL.Query(); c.store.payer != "" {
		query.Set("userProject", c.store.payer)
		req.URL.RawQuery = query.Encode()
	}
	return c.store.authorized(req, 0, backend.WholeFile)
}
