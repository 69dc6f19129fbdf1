package s3

import (
	"context"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mete/internal/source/backend"
)

// A Connection is the SDK's own client for a bucket, with the endpoint and the credentials that New would use.
// It is for uploads, so it repeats failed requests and gives up on none for being slow.
type Connection struct {
	Client      *s3.Client
	Bucket, Key string

	source *Bucket
}

// Connect takes "BUCKET/KEY". It makes one request, to learn the bucket's region.
func Connect(ctx context.Context, location string, o backend.Options) (*Connection, error) {
	s, err := New(ctx, location, o)
	if err != nil {
		return nil, err
	} else if err := s.haveKeys(ctx); backend.Fatal(err) {
		return nil, err
	}
	// Any other failure is left for the caller's own requests to meet and explain.
	call(ctx, s, (*s3.Client).ListObjectsV2, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.key, MaxKeys: new(int32(1))})
	client := s3.New(s.client.Options(), func(o *s3.Options) {
		o.Region, o.Retryer = *s.region.Load(), retry.NewStandard()
		o.HTTPClient = &http.Client{Transport: s.transport, CheckRedirect: checkRedirect}
	})
	return &Connection{Client: client, Bucket: s.bucket, Key: s.key, source: s}, nil
}

// Explain reduces one of the client's errors to a backend.Refusal, if it is one. The result quotes no signed request.
func (c *Connection) Explain(err error) error { return c.source.explain(err) }
