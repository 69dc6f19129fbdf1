package s3

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/source/backend"
)

// A Connection lets a writer send its requests as a reader's are sent: with the same credentials and watchdog, and to the bucket's own region.
type Connection struct {
	Bucket, Key string

	source *Bucket
}

// Connect takes "BUCKET/KEY". It contacts no server.
func Connect(ctx context.Context, location string, o backend.Options) (*Connection, error) {
	s, err := New(ctx, location, o)
	if err != nil {
		return nil, err
	}
	return &Connection{Bucket: s.bucket, Key: s.key, source: s}, nil
}

// Checksums reports whether writes are to carry a CRC, as they are unless the operator has turned that off for a store that lacks them.
func (c *Connection) Checksums() bool {
	return c.source.client.Options().RequestChecksumCalculation != aws.RequestChecksumCalculationWhenRequired
}

// Call makes one attempt at a request. It calls input each time that it sends, since a body can be read only once.
// An answer with an error status becomes a backend.Refusal, which quotes no signed request.
func Call[In, Out any](ctx context.Context, c *Connection, request func(*s3.Client, context.Context, In, ...func(*s3.Options)) (Out, error),
	input func() In, options ...func(*s3.Options)) (out Out, err error) {
	if err := c.source.haveKeys(ctx); err != nil {
		return out, err
	}
	return call(ctx, c.source, func(client *s3.Client, ctx context.Context, input func() In, options ...func(*s3.Options)) (Out, error) {
		return request(client, ctx, input(), options...)
	}, input, options...)
}

// List calls visit with each object below the prefix, by its name there. It has persist repeat each request.
func (c *Connection) List(ctx context.Context, persist func(request func() error) error, visit func(name string, size int64) error) error {
	s, seen := c.source, map[string]bool{}
	in := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.key, EncodingType: types.EncodingTypeUrl}
	for {
		var page keyPage
		if err := persist(func() (err error) { page, err = s.listPage(ctx, in, false); return err }); err != nil {
			return err
		}
		for _, object := range page.Contents {
			name, err := s.nameOf(aws.ToString(object.Key), page.EncodingType)
			if err == nil {
				err = visit(name, aws.ToInt64(object.Size))
			}
			if err != nil {
				return err
			}
		}
		if !aws.ToBool(page.IsTruncated) {
			return nil
		} else if err := s.turnPage(in, page, seen); err != nil {
			return err
		}
	}
}
