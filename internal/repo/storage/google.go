package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	api "google.golang.org/api/storage/v1"

	"mete/internal/source/backend"
	"mete/internal/source/gcs"
	"mete/internal/source/rest"
)

// A googleStore is a prefix on Google Cloud Storage. A version is a generation.
//
// It uses Google's client for the JSON API. Google's larger client would double the memory of every idle node; see journal/repository.md.
type googleStore struct {
	objects        *api.ObjectsService
	bucket, prefix string
}

type googleTransport struct{ *gcs.Connection }

func (t googleTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	return t.Do(req.Clone(req.Context()))
}

func openGoogle(ctx context.Context, location string, o backend.Options) (Store, error) {
	c, err := gcs.Connect(location, o)
	if err != nil {
		return nil, err
	}
	service, err := api.NewService(ctx, option.WithHTTPClient(&http.Client{Transport: googleTransport{c}}),
		option.WithEndpoint(c.Endpoint.Scheme+"://"+c.Endpoint.Host+"/storage/v1/"))
	if err != nil {
		return nil, err
	}
	return googleStore{service.Objects, c.Bucket, c.Key}, nil
}

func (s googleStore) Read(ctx context.Context, key string) ([]byte, string, error) {
	resp, err := s.objects.Get(s.bucket, s.prefix+key).Context(ctx).Download()
	if err != nil {
		return nil, "", classify("reading "+key, rest.TransportError(err))
	}
	return readAll(key, resp.Body, resp.Header.Get("X-Goog-Generation"))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// spellCRC gives a CRC as the API takes it. The store refuses bytes that have another.
func spellCRC(crc uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc))
}

func (s googleStore) Swap(ctx context.Context, key, version string, data []byte) error {
	generation, err := strconv.ParseInt(cmp.Or(version, "0"), 10, 64)
	if err != nil {
		return fmt.Errorf("the store gives %s the generation %.40q, which is no number", key, version)
	}
	return swapError(key, version, s.put(ctx, key, generation, data, swappedType, swappedCaching))
}

// put writes an object in one request. The generation 0 stands for no object.
func (s googleStore) put(ctx context.Context, key string, generation int64, data []byte, contentType, caching string) error {
	object := &api.Object{Name: s.prefix + key, ContentType: contentType, CacheControl: caching, Crc32c: spellCRC(crc32.Checksum(data, castagnoli))}
	_, err := s.objects.Insert(s.bucket, object).IfGenerationMatch(generation).Media(bytes.NewReader(data), googleapi.ChunkSize(0)).Context(ctx).Do()
	return rest.TransportError(err)
}

// mostSources is how many objects one request can join.
const mostSources = 32

// Create uploads a large object's parts as temporary objects, and has the store join them. Google has no other way to take parts in parallel.
func (s googleStore) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	partSize, atOnce := parts(size)
	if size <= partSize {
		data, err := readPart(body, size)
		if err != nil {
			return err
		}
		return classify("writing "+key, s.put(ctx, key, 0, data, objectType, objectCaching))
	}
	u := googleUpload{googleStore: s, key: key, id: rand.Text(), atOnce: atOnce}
	defer u.deleteTemps(ctx)
	sources, err := u.sendParts(ctx, body, size, partSize)
	for err == nil && len(sources) > mostSources {
		sources, err = u.joinGroups(ctx, sources)
	}
	if err == nil {
		err = classify("writing "+key, s.join(ctx, &api.Object{Name: s.prefix + key, Crc32c: spellCRC(u.crc)}, sources))
	}
	if errors.Is(err, ErrAbsent) { // another command has cleared the parts away
		return backend.Mark(err, ErrTransient)
	}
	return err
}

func (s googleStore) join(ctx context.Context, whole *api.Object, sources []string) error {
	whole.ContentType, whole.CacheControl = objectType, objectCaching
	request := &api.ComposeRequest{Destination: whole}
	for _, key := range sources {
		request.SourceObjects = append(request.SourceObjects, &api.ComposeRequestSourceObjects{Name: s.prefix + key})
	}
	_, err := s.objects.Compose(s.bucket, whole.Name, request).IfGenerationMatch(0).Context(ctx).Do()
	return rest.TransportError(err)
}

// A googleUpload is one Create in parts.
type googleUpload struct {
	googleStore
	key, id string
	atOnce  int
	temps   []string
	crc     uint32 // of the parts so far
}

// writeTemp starts to write a new temporary object, and returns its key. It repeats the request, so that one failure does not cost all the parts.
func (u *googleUpload) writeTemp(ctx context.Context, writes *errgroup.Group, write func(key string) error) string {
	key := tempKey(u.key, fmt.Sprint(u.id, "-", len(u.temps)))
	u.temps = append(u.temps, key)
	writes.Go(func() error {
		_, err := backend.Insist(ctx, func() (any, error) { return nil, write(key) })
		if err = classify("writing "+key, err); !errors.Is(err, ErrCondition) { // or else an answer was lost
			return err
		}
		return nil
	})
	return key
}

func (u *googleUpload) sendParts(ctx context.Context, body io.Reader, size, partSize int64) (keys []string, err error) {
	writes, working := errgroup.WithContext(ctx)
	writes.SetLimit(u.atOnce)
	for left := size; left > 0 && working.Err() == nil; left -= partSize {
		part, err := readPart(body, min(left, partSize))
		if err != nil {
			return nil, cmp.Or(err, writes.Wait())
		}
		u.crc = crc32.Update(u.crc, castagnoli, part)
		keys = append(keys, u.writeTemp(working, writes, func(key string) error { return u.put(working, key, 0, part, objectType, objectCaching) }))
	}
	return keys, cmp.Or(writes.Wait(), ctx.Err())
}

func (u *googleUpload) joinGroups(ctx context.Context, sources []string) (keys []string, err error) {
	writes, working := errgroup.WithContext(ctx)
	writes.SetLimit(u.atOnce)
	for group := range slices.Chunk(sources, mostSources) {
		keys = append(keys, u.writeTemp(working, writes, func(key string) error { return u.join(working, &api.Object{Name: u.prefix + key}, group) }))
	}
	return keys, writes.Wait()
}

// deleteTemps leaves whatever it cannot delete to the next command.
func (u *googleUpload) deleteTemps(ctx context.Context) {
	var deletions errgroup.Group
	deletions.SetLimit(16)
	for _, key := range u.temps {
		deletions.Go(func() error { return u.Delete(ctx, key) })
	}
	_ = deletions.Wait()
}

func (s googleStore) List(ctx context.Context, visit func(Object) error) error {
	var stopped error
	err := s.objects.List(s.bucket).Prefix(s.prefix).Fields("nextPageToken", "items(name,size)").Pages(ctx, func(page *api.Objects) error {
		for _, o := range page.Items {
			if stopped = visitKey(visit, s.prefix, o.Name, int64(o.Size)); stopped != nil {
				break
			}
		}
		return stopped
	})
	if err = classify("listing the repository", rest.TransportError(err)); errors.Is(err, ErrAbsent) {
		err = fmt.Errorf("there is no bucket %q; check the URL, or make the bucket first", s.bucket)
	}
	return cmp.Or(stopped, err)
}

func (s googleStore) Delete(ctx context.Context, key string) error {
	return deleteError(key, rest.TransportError(s.objects.Delete(s.bucket, s.prefix+key).Context(ctx).Do()))
}
