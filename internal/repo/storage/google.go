package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/source/backend"
	"mete/internal/source/gcs"
	"mete/internal/source/objects"
)

// A googleStore is a prefix on Google Cloud Storage. A version is a generation.
//
// It speaks the JSON API itself, since either of Google's clients would add megabytes to every idle node; see journal/repository.md.
type googleStore struct {
	connection     *backend.Renewing[*gcs.Connection]
	bucket, prefix string
	getter
}

func openGoogle(location string, o backend.Options) (Store, error) {
	c, err := backend.NewRenewing(gcs.CredentialsFile(o), func() (*gcs.Connection, error) { return gcs.Connect(location, o) })
	if err != nil {
		return nil, err
	}
	s := googleStore{connection: c, bucket: c.Current().Bucket, prefix: c.Current().Key}
	s.getter = s.get
	return s, nil
}

// A googleObject has the fields of the API's resource that a write sets.
type googleObject struct {
	Name         string `json:"name"`
	ContentType  string `json:"contentType,omitempty"`
	CacheControl string `json:"cacheControl,omitempty"`
	CRC32C       []byte `json:"crc32c,omitempty"` // the store refuses bytes that have another
}

// send makes one request. path follows that of the bucket's objects in an API, and body may be nil.
func (s googleStore) send(ctx context.Context, method, api, path string, query url.Values, contentType string, body []byte) (*http.Response, error) {
	resp, err := backend.Ask(s.connection, func(c *gcs.Connection) (*http.Response, error) {
		address := c.Endpoint.Scheme + "://" + c.Endpoint.Host + api + "/storage/v1/b/" + url.PathEscape(s.bucket) + "/o" + path + "?" + query.Encode()
		req, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
		if err != nil {
			return nil, err
		} else if body != nil {
			req.Header.Set("Content-Type", contentType)
		}
		return c.Do(req)
	})
	if r, ok := errors.AsType[*backend.Refusal](err); ok && r.Status == http.StatusNotFound {
		r.Code = googleAbsent
	}
	return resp, err
}

func (s googleStore) pathOf(key string) string { return "/" + url.PathEscape(s.prefix+key) }

// post repeats a write as persist does. The answer must describe the object, as a proxy's page would not.
func (s googleStore) post(ctx context.Context, key, api, path string, query url.Values, contentType string, body []byte) error {
	return persist(ctx, "writing "+key, func() error {
		var object struct{ Generation string }
		resp, err := s.send(ctx, http.MethodPost, api, path, query, contentType, body)
		if err == nil {
			err = objects.DecodeJSON(resp, &object)
		}
		if err == nil && object.Generation == "" {
			return objects.ErrGarbled
		}
		return err
	})
}

func (s googleStore) get(ctx context.Context, key string) (io.ReadCloser, string, error) {
	resp, err := s.send(ctx, http.MethodGet, "", s.pathOf(key), url.Values{"alt": {"media"}}, "", nil)
	if err != nil {
		return nil, "", err
	}
	return resp.Body, resp.Header.Get("X-Goog-Generation"), nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s googleStore) Swap(ctx context.Context, key, version string, data []byte) error {
	err := s.put(ctx, key, version, data, swappedType, swappedCaching)
	if version != "" && errors.Is(err, errDenied) {
		return fmt.Errorf("writing %s: %w; Google counts replacing an object as deleting it, so every command that changes a repository "+
			"needs storage.objects.delete there, as the role Storage Object User has", key, errDenied)
	}
	return swapError(version, err)
}

func ifGeneration(version string) url.Values {
	return url.Values{"ifGenerationMatch": {cmp.Or(version, "0")}} // which stands for no object
}

// put writes an object in one request.
func (s googleStore) put(ctx context.Context, key, version string, data []byte, contentType, caching string) error {
	described, _ := json.Marshal(googleObject{s.prefix + key, contentType, caching, binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, castagnoli))})
	body := bytes.NewBuffer(make([]byte, 0, len(data)+4096))
	w := multipart.NewWriter(body) // memory takes every write
	part, _ := w.CreatePart(textproto.MIMEHeader{"Content-Type": {"application/json"}})
	part.Write(described)
	part, _ = w.CreatePart(textproto.MIMEHeader{"Content-Type": {contentType}})
	part.Write(data)
	w.Close()
	query := ifGeneration(version)
	query.Set("uploadType", "multipart")
	return s.post(ctx, key, "/upload", "", query, "multipart/related; boundary="+w.Boundary(), body.Bytes())
}

// mostSources is how many objects one request can join.
const mostSources = 32

// Create uploads a large object's parts as temporary objects, and has the store join them. Google has no other way to take parts in parallel.
func (s googleStore) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	_, atOnce := parts(size)
	if size <= largestWhole {
		return sendWhole(body, size, func(data []byte) error { return s.put(ctx, key, "", data, objectType, objectCaching) })
	}
	u := googleUpload{googleStore: s, key: key, id: rand.Text(), atOnce: atOnce}
	defer u.deleteTemps(ctx)
	sources, err := u.sendParts(ctx, body, size)
	for err == nil && len(sources) > mostSources {
		sources, err = u.joinGroups(ctx, sources)
	}
	if err == nil {
		err = s.join(ctx, key, binary.BigEndian.AppendUint32(nil, u.crc), sources)
	}
	if errors.Is(err, ErrAbsent) { // another command has cleared the parts away
		return backend.Mark(err, ErrStartAgain)
	}
	return err
}

// join makes a new object of others. crc may be nil.
func (s googleStore) join(ctx context.Context, key string, crc []byte, sources []string) error {
	var parts []googleObject
	for _, source := range sources {
		parts = append(parts, googleObject{Name: s.prefix + source})
	}
	body, _ := json.Marshal(map[string]any{"destination": googleObject{s.prefix + key, objectType, objectCaching, crc}, "sourceObjects": parts})
	return s.post(ctx, key, "", s.pathOf(key)+"/compose", ifGeneration(""), "application/json", body)
}

// A googleUpload is one Create in parts.
type googleUpload struct {
	googleStore
	key, id string
	atOnce  int
	temps   []string
	crc     uint32 // of the parts so far
}

// newTemp names a new temporary object, and returns the function that writes it.
func (u *googleUpload) newTemp(ctx context.Context, write func(key string) error) func() error {
	key := tempKey(u.key, fmt.Sprint(u.id, "-", len(u.temps)))
	u.temps = append(u.temps, key)
	return func() error {
		if err := write(key); !errors.Is(err, ErrCondition) { // or else an answer was lost
			return err
		}
		return nil
	}
}

func (u *googleUpload) sendParts(ctx context.Context, body io.Reader, size int64) (keys []string, err error) {
	err = sendParts(ctx, body, size, func(ctx context.Context, part []byte) func() error {
		u.crc = crc32.Update(u.crc, castagnoli, part)
		return u.newTemp(ctx, func(key string) error { return u.put(ctx, key, "", part, objectType, objectCaching) })
	})
	return slices.Clone(u.temps), err
}

func (u *googleUpload) joinGroups(ctx context.Context, sources []string) (keys []string, err error) {
	writes, working := errgroup.WithContext(ctx)
	writes.SetLimit(u.atOnce)
	before := len(u.temps)
	for group := range slices.Chunk(sources, mostSources) {
		writes.Go(u.newTemp(working, func(key string) error { return u.join(working, key, nil, group) }))
	}
	return slices.Clone(u.temps[before:]), writes.Wait()
}

// deleteTemps leaves whatever it cannot delete to a later listing.
func (u *googleUpload) deleteTemps(ctx context.Context) {
	var deletions errgroup.Group
	deletions.SetLimit(16)
	for _, key := range u.temps {
		deletions.Go(func() error { return u.Delete(ctx, key) })
	}
	_ = deletions.Wait()
}

// A googlePage is one answer of a listing.
type googlePage struct {
	Kind, NextPageToken string
	Items               []struct {
		Name string
		Size int64 `json:",string"`
	}
}

func (s googleStore) List(ctx context.Context, visit func(Object) error) error {
	query := url.Values{"prefix": {s.prefix}, "fields": {"kind,nextPageToken,items(name,size)"}}
	for {
		var page googlePage
		err := persist(ctx, listing, func() error {
			page = googlePage{}
			resp, err := s.send(ctx, http.MethodGet, "", "", query, "", nil)
			if err == nil {
				err = objects.DecodeJSON(resp, &page)
			}
			if err == nil && page.Kind != "storage#objects" { // any other JSON would pass for an empty last page
				return objects.ErrGarbled
			}
			return err
		})
		if errors.Is(err, ErrAbsent) {
			return fmt.Errorf("there is no bucket %q; check the URL, or make the bucket first", s.bucket)
		}
		for i := 0; i < len(page.Items) && err == nil; i++ {
			err = visitKey(visit, s.prefix, page.Items[i].Name, page.Items[i].Size)
		}
		if query.Set("pageToken", page.NextPageToken); err != nil || page.NextPageToken == "" {
			return err
		}
	}
}

func (s googleStore) Delete(ctx context.Context, key string) error {
	return deleteError(persist(ctx, "deleting "+key, func() error {
		resp, err := s.send(ctx, http.MethodDelete, "", s.pathOf(key), nil, "", nil)
		if err == nil {
			resp.Body.Close()
		}
		return err
	}))
}
