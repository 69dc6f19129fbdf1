package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/middleware"

	"mete/internal/source/backend"
	"mete/internal/textfile"
)

// A keyring holds AWS credentials, and reads them again when they are refused, or cannot be renewed. The SDK
// renews those that it fetches itself, but reads a credentials file only once.
// Its methods expire, inSession and renewedSince may be called on nil.
type keyring struct {
	load      func(context.Context) (aws.Config, error)
	fixedFile bool // the file of credentials is one that nobody can replace, such as a pipe

	mu       sync.Mutex
	provider aws.CredentialsProvider
	inFile   bool // the last keys came from a file
	inEnv    bool // they came from the environment, which never changes
	session  bool // they have a session token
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
	signer, skew := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }), time.Until(at)
	sign := func(r *http.Request) error {
		if encodings, ok := r.Header["Accept-Encoding"]; ok { // it is sent unsigned, since a front end may rewrite it
			delete(r.Header, "Accept-Encoding")
			defer func() { r.Header["Accept-Encoding"] = encodings }()
		}
		return signer.SignHTTP(r.Context(), keys, r, payloadHash, service, region, time.Now().Add(skew), options...)
	}
	if p, ok := ctx.Value(patternKey{}).(*pattern); ok {
		p.sign = sign
	}
	return sign(r)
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
	k.inEnv, k.session = keys.Source == config.CredentialsSourceName, keys.SessionToken != ""
	if err != nil && ctx.Err() == nil { // a role may be asked for with keys from a file, which have been replaced
		if c, err := k.load(ctx); err == nil {
			k.provider = c.Credentials
		}
	}
	return keys, err
}

// expire follows the store's word that the keys have lapsed. It reports whether their source can ever give others.
func (k *keyring) expire() (renewable bool) {
	if k == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.inEnv || k.inFile && k.fixedFile {
		return false
	} else if k.inFile {
		k.reload()
	} else if cache, ok := k.provider.(*aws.CredentialsCache); ok {
		cache.Invalidate()
	}
	return true
}

func (k *keyring) fromFile() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.inFile
}

// inSession reports whether the last keys were temporary ones.
func (k *keyring) inSession() bool {
	if k == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.session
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
	if !k.inFile || k.fixedFile {
		return false
	}
	was, ok := req.Context().Value(signedWithKey{}).(*aws.Credentials)
	now := k.reload()
	return ok && was.HasKeys() && now.HasKeys() && (now.AccessKeyID != was.AccessKeyID || now.SecretAccessKey != was.SecretAccessKey || now.SessionToken != was.SessionToken)
}

// reload takes up the keys that the file has now. If it has none, as while it is being written, the old ones stay.
func (k *keyring) reload() aws.Credentials {
	c, err := k.load(context.Background())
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

// loadConfig loads the AWS configuration, with a credentials file if one is named. The SDK takes only
// a path and knows no byte order marks, so it reads the decoded text from a pipe, which leaves no secret on disk.
func loadConfig(ctx context.Context, file string, options []func(*config.LoadOptions) error) (aws.Config, error) {
	if file == "" {
		return config.LoadDefaultConfig(ctx, options...)
	}
	raw, err := os.ReadFile(file)
	if err != nil { // the SDK would pass over it
		return aws.Config{}, backend.UnreadableCredentials(err)
	}
	if text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(raw))); err == nil && !bytes.Equal(text, raw) || !isRegular(file) {
		out, in, err := os.Pipe()
		if err != nil {
			return aws.Config{}, err
		}
		defer out.Close()
		go func() {
			defer in.Close()
			in.Write(text)
		}()
		file = fmt.Sprintf("/dev/fd/%d", out.Fd())
	}
	return config.LoadDefaultConfig(ctx, append(slices.Clip(options), config.WithSharedCredentialsFiles([]string{file}))...)
}

// isRegular is false for a pipe, which cannot be read a second time.
func isRegular(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Mode().IsRegular()
}

// stayAtOrigin keeps requests for credentials, which have secrets in headers and bodies, from being redirected to another origin.
// The SDK's client has no hook for redirects, but its transport asks for each request's proxy.
func stayAtOrigin(t *http.Transport) {
	proxy := t.Proxy
	t.Proxy = func(req *http.Request) (*url.URL, error) {
		if req.Response != nil && backend.Origin(req.URL) != backend.Origin(req.Response.Request.URL) {
			return nil, fmt.Errorf("%w: a request for credentials is redirected to %s", backend.ErrUnsupported, backend.Origin(req.URL))
		} else if proxy == nil {
			return nil, nil
		}
		return proxy(req)
	}
}
