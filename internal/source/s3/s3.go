// Package s3 is the backend for S3, and for the stores that speak like it.
package s3

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
)

// AnonymousEnv names the variable that, set to 1, reads a public bucket
// without credentials. It gains no speed. It is off so that missing credentials are an error that
// says so; set it for a public bucket. No journal entry weighs it.
const AnonymousEnv = "METE_S3_ANONYMOUS"

// A Bucket is an object or a prefix in S3, or in a store that speaks like it.
type Bucket struct {
	clock       *rest.Clock // sends reads of chunks; the client sends all else through a PatientClient
	protected   bool
	atAWS       bool
	endpoint    string // as in backend.Traits
	client      *s3.Client
	bucket, key string
	options     backend.Options
	region      atomic.Pointer[string] // the configured one, until the store names another
	tree        bool
	byMarker    atomic.Bool // the store knows only the first form of ListObjects
	credentials *keyring    // nil when anonymous
	hadKeys     atomic.Bool
	answersHead atomic.Bool
	sealListed  atomic.Bool  // since the last listing of all keys began
	skews       atomic.Int64 // see skewed
	memory      backend.Memory
	sharedETags atomic.Pointer[map[string]bool] // those that the last listing gave to objects of different sizes
	pattern     atomic.Pointer[pattern]
	servedTimes sync.Map               // with which each of a tree's objects was first served, by its listed time and name
	otherTime   atomic.Pointer[string] // the name of an object that was found to be listed with another time than it is served with
	archived    objects.Archived
	sized       atomic.Pointer[sizing] // the last object whose parts were asked about
	lastUploads atomic.Pointer[map[dataset.File]backend.Upload]
}

// New takes "BUCKET/KEY". As in other S3 tools, the key is not percent-encoded.
func New(ctx context.Context, location string, o backend.Options) (*Bucket, error) {
	bucket, key, _ := strings.Cut(location, "/")
	if bucket == "" || strings.ContainsAny(bucket, ":@?") {
		return nil, fmt.Errorf("%w: write s3://BUCKET/KEY, with credentials in AWS_ACCESS_KEY_ID or a file, and any other host in AWS_ENDPOINT_URL", backend.ErrUnsupported)
	}
	forKeys := awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) { rest.Tune(t, o) }, stayAtOrigin)
	options := []func(*config.LoadOptions) error{
		config.WithHTTPClient(forKeys),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = forKeys }),
		config.WithLogger(logging.Nop{}),
		config.WithDefaultRegion("us-east-1"),
	}
	if o.CredentialsFile != "" {
		// Naming a profile puts the file ahead of keys in the environment.
		options = append(options, config.WithSharedConfigProfile(cmp.Or(os.Getenv("AWS_PROFILE"), "default")))
	}
	load := func(ctx context.Context) (aws.Config, error) { return loadConfig(ctx, o.CredentialsFile, options) }
	c, err := load(ctx)
	if err != nil {
		return nil, fmt.Errorf("loading the AWS configuration: %w", err)
	}
	keys := &keyring{provider: c.Credentials, load: load, fixedFile: o.CredentialsFile != "" && !backend.Replaceable(o.CredentialsFile)}
	c.Credentials = keys
	if anonymous, _ := strconv.ParseBool(os.Getenv(AnonymousEnv)); anonymous {
		c.Credentials, keys = nil, nil
	}
	transport := c.HTTPClient.(*awshttp.BuildableClient).GetTransport() // a copy, with any AWS_CA_BUNDLE
	rest.Tune(transport, o)
	clock := &rest.Clock{Client: &rest.AsStored{Client: &http.Client{Transport: rest.Counted(transport, o), CheckRedirect: checkRedirect}}}
	endpoint, bucketInHost, requesterPays := o.Endpoint, o.BucketInHost, o.RequesterPays
	client := s3.NewFromConfig(c, func(o *s3.Options) {
		if endpoint != "" {
			o.BaseEndpoint = &endpoint
		}
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0 // every attempt must be charged
		o.APIOptions, o.HTTPSignerV4 = append(o.APIOptions, noteKeys), forgetfulSigner{}
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.HTTPClient = &rest.PatientClient{Client: clock}
		o.UsePathStyle = o.BaseEndpoint != nil && !bucketInHost // other stores seldom have a host name per bucket
		if requesterPays {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue("X-Amz-Request-Payer", "requester"))
		}
	})
	if endpoint := client.Options().BaseEndpoint; endpoint != nil && !plainEndpoint(*endpoint) { // the SDK's errors would quote it
		return nil, fmt.Errorf("%w: write the S3 endpoint (AWS_ENDPOINT_URL) as https://HOST or http://HOST, with no user, password or query; "+
			"credentials go in AWS_ACCESS_KEY_ID or a file", backend.ErrUnsupported)
	}
	at, _ := url.Parse(cmp.Or(aws.ToString(client.Options().BaseEndpoint), "https:"))
	s := &Bucket{clock: clock, protected: !rest.Plaintext(at), options: o, client: client, bucket: bucket, key: key,
		tree: key == "" || strings.HasSuffix(key, "/"), credentials: keys}
	if s.atAWS = at.Host == "" || rest.AtAWS(at.Hostname()); !s.atAWS {
		s.endpoint = at.Host
	}
	s.region.Store(&c.Region)
	return s, nil
}

func plainEndpoint(endpoint string) bool {
	_, ok := objects.ParseEndpoint(endpoint)
	return ok
}

func (s *Bucket) keyOf(f dataset.File) string { return s.key + backend.Suffix(f, s.tree) }

// object leaves the bucket out, as a host would be: each region may have its own.
func (s *Bucket) object(f dataset.File) string {
	return cmp.Or(s.options.Canonical, "/"+s.key) + backend.Suffix(f, s.tree)
}

func (s *Bucket) naming(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", backend.Redact("s3://"+s.bucket+"/"+key), err)
}

func (s *Bucket) Traits() backend.Traits {
	return backend.Traits{Tree: s.tree, Address: "s3://" + s.bucket + "/" + s.key, Object: "/" + s.key, Endpoint: s.endpoint, Protected: s.protected, ClockAhead: s.clock.Ahead(), PresentAhead: s.clock.PresentAhead(),
		Unreadable: s.unreadable, Reconsider: s.reconsider, Uploads: s.uploads}
}

func (s *Bucket) List(ctx context.Context) (backend.Listing, error) {
	l, err := s.memory.Conclude(s.listTree(ctx))
	return l, s.naming(s.key, err)
}

func (s *Bucket) Stat(ctx context.Context, f dataset.File, o backend.StatOptions) (dataset.File, error) {
	f, err := s.describe(ctx, f, o.ExactSum)
	if err != nil || f.Size > 0 || f.Seal || f.Version == rest.EmptyETag {
		return f, err
	}
	return f, s.naming(s.keyOf(f), rest.ConfirmEmpty(ctx, func(byteRange string) (io.ReadCloser, error) {
		object, err := call(ctx, s, (*s3.Client).GetObject, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), Range: &byteRange})
		if err != nil {
			return nil, err
		}
		return object.Body, nil
	}, func() (int64, error) {
		now, err := s.describe(ctx, f, false)
		return now.Size, err
	}))
}

func (s *Bucket) Peek(ctx context.Context, p backend.Page) (dataset.Hash, error) {
	sum, err := objects.Peek(ctx, s.listRange, p)
	return sum, s.naming(s.key, err)
}

func (s *Bucket) Stamp(ctx context.Context, f dataset.File) (dataset.Hash, error) {
	object, err := s.headObject(ctx, f, "")
	if err != nil {
		return dataset.Hash{}, err
	}
	return backend.SumOf(aws.ToInt64(object.ContentLength), quoted(object.ETag), aws.ToTime(object.LastModified).Unix()), nil
}

// quoted evens out stores that quote an ETag in headers but not in listings.
func quoted(etag *string) string {
	s := aws.ToString(etag)
	if s == "" || strings.HasSuffix(s, `"`) {
		return s
	}
	return `"` + s + `"`
}

// head fills in the object, size, version and checksum of f.
func (s *Bucket) head(ctx context.Context, f dataset.File) (dataset.File, error) {
	return s.describe(ctx, f, false)
}

// describe is head. If exact, it presumes nothing about the checksum.
func (s *Bucket) describe(ctx context.Context, f dataset.File, exact bool) (dataset.File, error) {
	key := s.keyOf(f)
	_, wasTimed := rest.ETagOf(f)
	object, err := s.headObject(ctx, f, types.ChecksumModeEnabled)
	if err != nil {
		return f, err
	}
	f.Object = s.object(f)
	f.Size, f.Version = aws.ToInt64(object.ContentLength), quoted(object.ETag)
	if !rest.StrongETag(f.Version) || object.ContentLength == nil || f.Size < 0 {
		return f, s.naming(key, fmt.Errorf("%w: it gives no size or no strong ETag, so two versions could be mixed", backend.ErrUnsupported))
	}
	answer := rawResponse(object.ResultMetadata)
	if !f.Seal {
		f.ModTime = rest.ModTime(answer.Header)
	}
	if wasTimed || s.hasPlaceholder(f) {
		f = rest.WithTime(f, aws.ToTime(object.LastModified))
	}
	if f.Dated || !s.atAWS && !s.tree && !f.Seal && f.Size > 0 { // a tree's listing has waited
		if err := rest.OutlastSecond(ctx, answer.Header.Get("Last-Modified"), answer.Header); err != nil {
			return f, err
		}
	}
	f.Checksum, err = s.objectSum(ctx, f, answer.Header, exact)
	f = rest.NoteTime(f, aws.ToTime(object.LastModified), s.atAWS)
	return f, s.naming(key, err)
}

func (s *Bucket) openWhole(ctx context.Context, f dataset.File) (*backend.Answer, error) {
	return backend.GetChanged(ctx, func() (backend.Edition, error) {
		object, err := s.headObject(ctx, f, "")
		if err != nil {
			return backend.Edition{}, err
		}
		return backend.Edition{Tag: quoted(object.ETag), Size: aws.ToInt64(object.ContentLength), Written: aws.ToTime(object.LastModified)}, nil
	}, func() (*backend.Answer, error) {
		object, err := call(ctx, s, (*s3.Client).GetObject, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f))})
		if err != nil {
			return nil, s.naming(s.keyOf(f), err)
		}
		f.Size, f.Version = aws.ToInt64(object.ContentLength), quoted(object.ETag)
		edition := backend.Edition{Tag: f.Version, Size: f.Size, Written: aws.ToTime(object.LastModified), Proves: s.atAWS && rest.VersionIsUnique(f)}
		return rest.WholeFile(object.Body, aws.ToString(object.ContentEncoding), edition)
	})
}

func (s *Bucket) Open(ctx context.Context, f dataset.File, off, n int64) (*backend.Answer, error) {
	key := s.keyOf(f)
	if err := s.haveKeys(ctx); err != nil {
		return nil, err
	}
	if n == backend.WholeFile {
		return s.openWhole(ctx, f)
	}
	var ifMatch *string
	etag, timed := rest.ETagOf(f)
	if backend.Pinned(f) {
		ifMatch = &etag
	}
	resp, err := s.getRange(ctx, key, rest.RangeHeader(off, n), ifMatch)
	if err != nil {
		return nil, s.naming(key, backend.Vanished(err))
	}
	h := resp.Header
	err = rest.CheckRange(f, off, n, rest.ServedVersion(f, quoted(new(h.Get("ETag"))), h), h.Get("Content-Range"), resp.ContentLength)
	if encoding := h.Get("Content-Encoding"); err == nil && resp.ContentLength < 0 && encoding != "" { // S3 itself always gives a length
		err = rest.CompressedError(encoding)
	} else if err == nil {
		err = s.checkNotRewritten(ctx, f, rest.LastModified(h), n == f.Size)
	}
	if err != nil {
		resp.Body.Close()
		return nil, s.naming(key, err)
	}
	answer := &backend.Answer{ReadCloser: resp.Body, Short: rest.Short(resp, off, n), Sized: resp.ContentLength >= 0, Unencoded: true, Immutable: !timed, Protected: !rest.Plaintext(resp.Request.URL)}
	if rest.OnlyTimeGuards(f) {
		answer.Immutable, answer.Confirm = false, func(ctx context.Context) error { return s.confirmNotRewritten(ctx, f, rest.LastModified(h)) }
	}
	return answer, nil
}

func (s *Bucket) headObject(ctx context.Context, f dataset.File, sums types.ChecksumMode) (*s3.HeadObjectOutput, error) {
	if err := s.haveKeys(ctx); err != nil {
		return nil, err
	}
	object, err := call(ctx, s, (*s3.Client).HeadObject, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), ChecksumMode: sums})
	if err == nil {
		s.answersHead.Store(true)
	}
	return object, s.naming(s.keyOf(f), s.explainHead(ctx, s.keyOf(f), err))
}

func rawResponse(m middleware.Metadata) *http.Response {
	return awsmiddleware.GetRawResponse(m).(*smithyhttp.Response).Response
}
