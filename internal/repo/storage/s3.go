package storage

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
	s3source "mete/internal/source/s3"
)

// An s3Store is a prefix on S3, or on a store that speaks like it. A version is an ETag.
type s3Store struct {
	*s3source.Connection
	getter
	// wantsBare says whether the store wants no quotes around an ETag in If-Match. It is nil until a write has shown that.
	wantsBare atomic.Pointer[bool]
	// noCopies says that copying parts has failed, so that later parts are uploaded.
	noCopies atomic.Bool
}

func openS3(ctx context.Context, location string, o backend.Options) (Store, error) {
	c, err := s3source.Connect(ctx, location, o)
	s := &s3Store{Connection: c}
	s.getter = s.get
	return s, err
}

func (s *s3Store) get(ctx context.Context, key string) (io.ReadCloser, string, error) {
	object, err := s3source.Call(ctx, s.Connection, (*s3.Client).GetObject, func() *s3.GetObjectInput {
		return &s3.GetObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key)}
	})
	if err != nil {
		return nil, "", err
	}
	return object.Body, aws.ToString(object.ETag), nil
}

// wantNoBody is for a request whose success S3 reports with no body. The SDK would take a proxy's page for that success.
func wantNoBody(o *s3.Options) { o.HTTPClient = bodiless{o.HTTPClient} }

type bodiless struct{ s3.HTTPClient }

func (c bodiless) Do(req *http.Request) (*http.Response, error) {
	resp, err := c.HTTPClient.Do(req)
	if err != nil || resp.StatusCode >= http.StatusMultipleChoices {
		return resp, err
	}
	defer resp.Body.Close()
	start, err := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	if err != nil {
		return nil, err
	} else if len(bytes.TrimSpace(start)) > 0 {
		return nil, objects.ErrGarbled
	}
	resp.Body = http.NoBody
	return resp, nil
}

// crcOf returns a body's CRC for its header, or nil if the store takes none. Left to itself, the SDK would send the body
// over HTTPS as one chunk with a trailer, and MinIO refuses a chunk of over 16 MiB.
func (s *s3Store) crcOf(data []byte) *string {
	if !s.Checksums() {
		return nil
	}
	return new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data))))
}

// hashOnce spares both ends a SHA-256 of a new object's bytes, which the client would add over plain HTTP. The CRC finds accidents, and the pointer, which is signed, leads to the hash of every byte.
func (s *s3Store) hashOnce(o *s3.Options) {
	if s.Checksums() {
		o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	}
}

func (s *s3Store) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	if size > largestWhole {
		return s.createInParts(ctx, key, size, body)
	}
	return sendWhole(body, size, func(data []byte) error { return s.put(ctx, key, "", data, objectType, objectCaching, s.hashOnce) })
}

// Swap gives the ETag as it was served. Some releases of Ceph match only a bare one, so that is tried if the store refuses
// a true condition before it has taken any. Whichever form it first takes is kept, so a test of the store covers every later write.
func (s *s3Store) Swap(ctx context.Context, key, version string, data []byte) error {
	put := func(etag string) error {
		return swapError(version, s.put(ctx, key, etag, data, swappedType, swappedCaching))
	}
	unquoted := strings.Trim(version, `"`)
	if wantsBare := s.wantsBare.Load(); wantsBare != nil && *wantsBare {
		return put(unquoted)
	} else if wantsBare != nil || unquoted == version {
		return put(version)
	}
	wantsBare, err := false, put(version)
	if errors.Is(err, ErrCondition) {
		if _, now, _ := s.Read(ctx, key); now == version {
			wantsBare, err = true, put(unquoted)
		}
	}
	if err == nil {
		s.wantsBare.CompareAndSwap(nil, &wantsBare)
	}
	return err
}

func (s *s3Store) put(ctx context.Context, key, etag string, data []byte, contentType, caching string, options ...func(*s3.Options)) error {
	crc := s.crcOf(data)
	input := func() *s3.PutObjectInput {
		in := &s3.PutObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key), Body: bytes.NewReader(data), ChecksumCRC32: crc, ContentType: &contentType, CacheControl: &caching}
		if etag == "" {
			in.IfNoneMatch = new("*")
		} else {
			in.IfMatch = &etag
		}
		return in
	}
	return persist(ctx, "writing "+key, func() error {
		_, err := s3source.Call(ctx, s.Connection, (*s3.Client).PutObject, input, append(options, wantNoBody)...)
		return err
	})
}

func (s *s3Store) List(ctx context.Context, visit func(Object) error) error {
	return s.Connection.List(ctx, func(request func() error) error { return persist(ctx, listing, request) },
		func(key string, size int64) error { return visitKey(visit, "", key, size) })
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	return deleteError(persist(ctx, "deleting "+key, func() error {
		_, err := s3source.Call(ctx, s.Connection, (*s3.Client).DeleteObject, func() *s3.DeleteObjectInput {
			return &s3.DeleteObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key)}
		}, wantNoBody)
		return err
	}))
}
