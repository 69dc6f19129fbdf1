package s3

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// The SDK takes several times as much processor to build a request as it takes to send it, which dominates the cost of a small file.
// So a read that the SDK has made serves for a while as the pattern for others. The SDK still chooses the endpoint and
// the keys, and its signer signs. A request that is refused ends the pattern, and is made again through the SDK.

// patternLife is short, so that the SDK renews keys as it would anyway.
const patternLife = 5 * time.Second

// A pattern is a rest.Doer that notes the SDK's request.
type pattern struct {
	client  rest.Doer
	key     string
	request *http.Request
	sign    func(*http.Request) error // nil unless forgetfulSigner signed the request
	expires time.Time
}

type patternKey struct{}

func (p *pattern) Do(req *http.Request) (*http.Response, error) {
	p.request, p.expires = req.Clone(context.Background()), time.Now().Add(patternLife)
	return p.client.Do(req)
}

// usable reports whether the key can be replaced in the request, and the request signed again.
func (p *pattern) usable() bool {
	return strings.HasSuffix(p.request.URL.EscapedPath(), "/"+httpbinding.EscapePath(p.key, false)) && (p.sign != nil || p.request.Header.Get("Authorization") == "")
}

// getByPattern asks for a range of a key. It returns nothing if the SDK must be used instead, in which case nothing has been billed.
func (s *Bucket) getByPattern(ctx context.Context, key, byteRange string, ifMatch *string) (*http.Response, error) {
	p := s.pattern.Load()
	if p == nil || time.Now().After(p.expires) {
		return nil, nil
	}
	req := p.request.Clone(ctx)
	req.URL.RawPath = strings.TrimSuffix(req.URL.EscapedPath(), httpbinding.EscapePath(p.key, false)) + httpbinding.EscapePath(key, false)
	req.URL.Path = strings.TrimSuffix(req.URL.Path, p.key) + key
	for _, name := range []string{"Authorization", "If-Match", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request"} {
		delete(req.Header, name)
	}
	if req.Header.Set("Range", byteRange); ifMatch != nil {
		req.Header.Set("If-Match", *ifMatch)
	}
	if p.sign != nil && p.sign(req) != nil {
		return nil, nil
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return nil, rest.TransportError(err)
	} else if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent {
		return resp, nil
	}
	resp.Body.Close()
	s.pattern.CompareAndSwap(p, nil)
	if refusal := backend.Refused(resp); backend.Busy(refusal) {
		return nil, refusal
	}
	return nil, nil
}

// getRange asks for a range of a key.
func (s *Bucket) getRange(ctx context.Context, key, byteRange string, ifMatch *string) (*http.Response, error) {
	if resp, err := s.getByPattern(ctx, key, byteRange, ifMatch); resp != nil || err != nil {
		return resp, err
	}
	p := &pattern{client: s.clock, key: key}
	in := &s3.GetObjectInput{Bucket: &s.bucket, Key: &key, Range: &byteRange, IfMatch: ifMatch}
	object, err := call(context.WithValue(ctx, patternKey{}, p), s, (*s3.Client).GetObject, in, func(o *s3.Options) { o.HTTPClient = p })
	if err != nil {
		return nil, err
	} else if s.tree && p.usable() {
		s.pattern.Store(p)
	}
	resp := *rawResponse(object.ResultMetadata)
	resp.Body = object.Body
	return &resp, nil
}
