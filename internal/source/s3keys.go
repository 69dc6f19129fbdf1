package source

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/middleware"
)

// A keyring holds AWS credentials, and reads them again when they are refused, or cannot be renewed. The SDK
// renews those that it fetches itself, but reads a credentials file only once.
// The methods that take no context may be called on nil.
type keyring struct {
	options []func(*config.LoadOptions) error

	mu       sync.Mutex
	provider aws.CredentialsProvider
	inFile   bool // the last keys came from a file
}

func newKeyring(provider aws.CredentialsProvider, options []func(*config.LoadOptions) error) *keyring {
	return &keyring{provider: provider, options: options}
}

type signedWithKey struct{}

// noteKeys gives each request's context a place for the keys that sign it, since the request does not show its secret.
func noteKeys(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("noteKeys",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			return next.HandleInitialize(context.WithValue(ctx, signedWithKey{}, new(aws.Credentials)), in)
		}), middleware.Before)
}

// A forgetfulSigner keeps nothing between requests. The SDK's keeps what it derives from a secret until the key's ID changes.
type forgetfulSigner struct{}

func (forgetfulSigner) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request, payloadHash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).SignHTTP(ctx, keys, r, payloadHash, service, region, at, options...)
}

// Retrieve makes a keyring an aws.CredentialsProvider.
func (k *keyring) Retrieve(ctx context.Context) (aws.Credentials, error) {
	k.mu.Lock()
	provider := k.provider
	k.mu.Unlock()
	keys, err := provider.Retrieve(ctx)
	if signed, ok := ctx.Value(signedWithKey{}).(*aws.Credentials); ok {
		*signed = keys
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inFile = strings.HasPrefix(keys.Source, "SharedConfigCredentials")
	if err != nil && ctx.Err() == nil { // a role may be asked for with keys from a file, which have been replaced
		if c, err := config.LoadDefaultConfig(ctx, k.options...); err == nil {
			k.provider = c.Credentials
		}
	}
	return keys, err
}

// expire follows the store's word that the keys have lapsed.
func (k *keyring) expire() {
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.inFile {
		k.reload()
	} else if cache, ok := k.provider.(*aws.CredentialsCache); ok {
		cache.Invalidate()
	}
}

// lapsed reports whether the session that signed a request was over when that was answered, by either clock. Not every store says so, and no answer to a HEAD can.
func lapsed(resp *http.Response) bool {
	if resp.Request == nil {
		return false
	}
	keys, ok := resp.Request.Context().Value(signedWithKey{}).(*aws.Credentials)
	answered, _ := http.ParseTime(resp.Header.Get("Date"))
	const rounding = 2 * time.Second
	return ok && keys.CanExpire && (keys.Expires.Before(time.Now().Add(rounding)) || keys.Expires.Before(answered.Add(rounding)))
}

// renewedSince reports whether the file now has other keys than a request was signed with.
// Keys from elsewhere are left alone: they may differ each time, and then no denial would be final.
func (k *keyring) renewedSince(req *http.Request) bool {
	if k == nil || req == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.inFile {
		return false
	}
	was, ok := req.Context().Value(signedWithKey{}).(*aws.Credentials)
	now := k.reload()
	return ok && was.HasKeys() && now.HasKeys() && (now.AccessKeyID != was.AccessKeyID || now.SecretAccessKey != was.SecretAccessKey || now.SessionToken != was.SessionToken)
}

// reload takes up the keys that the file has now. If it has none, as while it is being written, the old ones stay.
func (k *keyring) reload() aws.Credentials {
	c, err := config.LoadDefaultConfig(context.Background(), k.options...)
	if err != nil {
		return aws.Credentials{}
	}
	for _, source := range c.ConfigSources {
		if shared, ok := source.(config.SharedConfig); ok && shared.Credentials.HasKeys() {
			k.provider = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return shared.Credentials, nil })
			return shared.Credentials
		}
	}
	return aws.Credentials{}
}
