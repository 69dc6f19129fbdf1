// Package gcs is the backend for Google Cloud Storage. It speaks the JSON API itself, since
// Google's client reopens a cut answer, which would be billed but not charged. See journal/cloud-sources.md.
package gcs

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

const (
	emulatorEnv = "STORAGE_EMULATOR_HOST"
	projectEnv  = "GOOGLE_CLOUD_PROJECT"
)

type store struct {
	client      *objects.Client
	bucket, key string
	objects     string // the URL of the bucket's objects
	payer       string // the project that is billed, if the reader pays
	tokens      *tokens
}

// New takes "BUCKET/NAME". The name is not percent-encoded.
func New(location string, o backend.Options) (backend.Backend, error) {
	s, err := newStore(location, o, readScope)
	if err != nil {
		return nil, err
	}
	return &objects.Bucket{Store: s, Client: s.client, Root: "gs://" + s.bucket + "/", Key: s.key, Seeks: true, Sum: dataset.CRC32C, Options: o}, nil
}

// emulator returns the address that stands in for Google's, if there is one.
func emulator(o backend.Options) string { return cmp.Or(o.Endpoint, os.Getenv(emulatorEnv)) }

func newStore(location string, o backend.Options, scope string) (*store, error) {
	bucket, key, _ := strings.Cut(location, "/")
	if bucket == "" || strings.ContainsAny(bucket, ":@?") {
		return nil, fmt.Errorf("%w: write gs://BUCKET/NAME, with credentials in a file", backend.ErrUnsupported)
	}
	address := cmp.Or(emulator(o), "https://storage.googleapis.com")
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	endpoint, ok := objects.ParseEndpoint(address)
	if !ok {
		return nil, fmt.Errorf("%w: write %s as HOST:PORT or https://HOST, with no user, password or query", backend.ErrUnsupported, emulatorEnv)
	}
	s := &store{client: objects.NewClient(endpoint, o), bucket: bucket, key: key, objects: endpoint.Scheme + "://" + endpoint.Host + "/storage/v1/b/" + url.PathEscape(bucket) + "/o"}
	if o.RequesterPays {
		if s.payer = os.Getenv(projectEnv); s.payer == "" {
			return nil, fmt.Errorf("%w: with --requester-pays, set %s to the project that pays", backend.ErrUnsupported, projectEnv)
		}
	}
	var err error
	s.tokens, err = newTokens(o, scope, s.client.ForTokens())
	return s, err
}

// An object has the objectFields of the API's resource.
type object struct {
	Name        string
	Size        int64 `json:",string"`
	Generation  string
	CRC32C      []byte
	MD5Hash     []byte // which a composite object lacks
	TimeCreated string // of this generation
	Metadata    map[string]string
}

const objectFields = "name,size,generation,crc32c,md5Hash,timeCreated,metadata"

// checksum keeps the MD5, by which a later upload of the same bytes is known. A large object is checked by its CRC, which is much faster.
func (o object) checksum() dataset.Checksum {
	hash, crc := hex.EncodeToString(o.MD5Hash), hex.EncodeToString(o.CRC32C)
	switch hasMD5, hasCRC := len(o.MD5Hash) == md5.Size, len(o.CRC32C) == crc32.Size; {
	case hasMD5 && hasCRC && o.Size > objects.SmallObject:
		return dataset.NewChecksum(dataset.CRC32CBeside(hash), crc)
	case hasMD5:
		return dataset.NewChecksum(dataset.StoreMD5, hash)
	case hasCRC:
		return dataset.NewChecksum(dataset.CRC32C, crc)
	}
	return dataset.Checksum{}
}

func (o object) key() objects.Key {
	k := objects.Key{Name: o.Name, Size: o.Size, ETag: version(o.Generation), Checksum: o.checksum()}
	created, _ := time.Parse(time.RFC3339Nano, o.TimeCreated)
	k.ModTime = dataset.ModTimeOf(created)
	for _, field := range slices.Sorted(maps.Keys(o.Metadata)) {
		k.ModTime = cmp.Or(backend.ModTimeIn(field, o.Metadata[field]), k.ModTime)
	}
	return k
}

// versionPrefix keeps a generation from passing for an ETag that is made of an mtime and a size.
const versionPrefix = "generation:"

func version(generation string) string {
	if generation == "" {
		return ""
	}
	return versionPrefix + generation
}

func (s *store) List(ctx context.Context, prefix, from, token string) (keys []objects.Key, next string, err error) {
	var page struct {
		Kind, NextPageToken string
		Items               []object
	}
	query := url.Values{"prefix": {prefix}, "startOffset": {from}, "pageToken": {token}, "fields": {"kind,nextPageToken,items(" + objectFields + ")"}}
	if err := s.getJSON(ctx, "", query, &page); err != nil {
		return nil, "", err
	} else if page.Kind != "storage#objects" { // any other JSON would pass for an empty last page
		return nil, "", objects.ErrGarbled
	}
	for _, o := range page.Items {
		keys = append(keys, o.key())
	}
	return keys, page.NextPageToken, nil
}

func (s *store) Head(ctx context.Context, key string) (objects.Key, error) {
	o := object{Name: key}
	err := s.getJSON(ctx, "/"+url.PathEscape(key), url.Values{"fields": {objectFields}}, &o)
	return o.key(), err
}

func (s *store) Get(ctx context.Context, key, etag string, off, n int64) (*http.Response, string, error) {
	resp, err := s.get(ctx, "/"+url.PathEscape(key), url.Values{"alt": {"media"}, "ifGenerationMatch": {strings.TrimPrefix(etag, versionPrefix)}}, off, n)
	if err != nil {
		return nil, "", err
	}
	return resp, version(resp.Header.Get("X-Goog-Generation")), nil
}

func (s *store) getJSON(ctx context.Context, path string, query url.Values, v any) error {
	resp, err := s.get(ctx, path, query, 0, backend.WholeFile)
	if err != nil {
		return err
	}
	return objects.DecodeJSON(resp, v)
}

// get leaves out the query's empty values.
func (s *store) get(ctx context.Context, path string, query url.Values, off, n int64) (*http.Response, error) {
	query.Set("userProject", s.payer)
	for name := range query {
		if query.Get(name) == "" {
			query.Del(name)
		}
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.objects+path+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	if query.Has("alt") { // or an object that is stored compressed comes unpacked, and whole
		req.Header.Set("Accept-Encoding", "gzip")
	}
	return s.authorized(req, off, n)
}

// authorized gives a request a token, and sends it as objects.Client.Send does. It turns an answer with an error status into a backend.Refusal.
func (s *store) authorized(req *http.Request, off, n int64) (*http.Response, error) {
	supply := s.tokens.current.Load()
	token, err := s.tokens.get(req.Context(), supply)
	if err != nil {
		return nil, backend.Mark(err, backend.ErrNotSent)
	} else if token != nil {
		token.SetAuthHeader(req)
	}
	resp, err := s.client.Send(req, off, n)
	if err != nil {
		return nil, err
	}
	lapsed := token != nil && s.tokens.mayHaveLapsed(supply, token, resp.StatusCode)
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	r := refusal(resp, token == nil)
	if lapsed {
		r.Fatal = nil
	} else if token == nil && backend.Denied(r) { // the search for credentials may have failed only for a moment
		s.tokens.replace(supply)
	}
	return nil, r
}

// rateLimit matches the reasons for which a 403 is a throttle.
var rateLimit = regexp.MustCompile(`"reason"\s*:\s*"((?:userR|r)ateLimitExceeded)"`)

// refusal closes an answer. Only the store's message tells some causes apart. It is not passed on, as it may quote the request.
func refusal(resp *http.Response, anonymous bool) *backend.Refusal {
	defer resp.Body.Close()
	r := backend.Refused(resp)
	if r.Status > http.StatusForbidden || r.Throttled {
		return r
	}
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	if m := rateLimit.FindSubmatch(body); m != nil {
		r.Code, r.Throttled, r.Fatal = string(m[1]), true, nil
		return r
	}
	advice := "check that this peer's account may get and list the bucket's objects"
	switch message := strings.ToLower(string(body)); {
	case strings.Contains(message, "requester pays"):
		advice = "the bucket bills its readers; if you accept that, add --requester-pays"
	case strings.Contains(message, "customer-supplied"):
		advice = "the object is encrypted with a customer's own key, which mete cannot send"
	case strings.Contains(message, "calculated crc32c"): // an upload was damaged on its way
		r.Code = "BadDigest"
	case r.Status <= http.StatusBadRequest:
		advice = "check the names of the bucket and the object"
	case anonymous:
		advice = "this peer has no Google credentials; give --credentials, or run 'gcloud auth application-default login'"
	case r.Status == http.StatusUnauthorized:
		return r
	}
	r.Fatal = fmt.Errorf("%w; %s", backend.ErrDenied, advice)
	return r
}
