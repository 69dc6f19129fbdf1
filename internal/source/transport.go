package source

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// tune fits a transport to range reads.
func (o Options) tune(t *http.Transport) {
	t.DisableCompression = true // ranges and sizes are those of the stored bytes
	// A request's watchdog decides when to give up. These only end what it leaves behind.
	t.DialContext, t.TLSHandshakeTimeout = (&net.Dialer{Timeout: maxIdleTimeout}).DialContext, maxIdleTimeout
	if t.Proxy = http.ProxyFromEnvironment; o.Proxy != nil {
		t.Proxy = http.ProxyURL(o.Proxy)
	}
	if o.Dial != nil {
		t.DialContext, t.Proxy = o.Dial, nil
	}
	t.OnProxyConnectResponse = checkTunnel
	t.MaxIdleConnsPerHost = keptConnections
	t.MaxResponseHeaderBytes = maxHeaderBytes
	// Under HTTP/2 all reads would share one connection, and its fate.
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
}

// errProxyDenied is final. It says nothing about what the vault holds.
var errProxyDenied error = proxyDenial{}

type proxyDenial struct{}

func (proxyDenial) Error() string {
	return "the proxy denied access; check its rules, and its address, user and password in HTTPS_PROXY or HTTP_PROXY, or name the vault in NO_PROXY"
}
func (proxyDenial) Unwrap() error { return ErrDenied }

// checkTunnel judges a proxy's answer to CONNECT, whose status net/http would drop.
func checkTunnel(_ context.Context, _ *url.URL, _ *http.Request, resp *http.Response) error {
	status := fmt.Sprintf("%d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	switch r := refused(resp); {
	case resp.StatusCode == http.StatusOK:
		return nil
	case Fatal(r) && !Absent(r): // some proxies answer 404 while DNS is down
		return fmt.Errorf("%s: %w", status, errProxyDenied)
	}
	return fmt.Errorf("the proxy answered %s", status)
}

// socksDenial matches net/http's words for a SOCKS proxy's denials, which have no types.
var socksDenial = regexp.MustCompile(`^socks connect .*(authentication|not allowed by ruleset)`)

// transportError drops the URL that net/http quotes, and picks out the
// failures that waiting will not cure.
func transportError(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = e.Err
	}
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "failed to parse Location header"): // which it quotes, with any signature
		return errors.New("it redirects to a malformed URL")
	case errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(x509.HostnameError)):
		return fmt.Errorf("%w: %v; check the host's name, or point SSL_CERT_FILE at its certificate authority", ErrUnsupported, err)
	case err != nil && socksDenial.MatchString(err.Error()):
		return fmt.Errorf("%v: %w", err, errProxyDenied)
	case errors.Is(err, http.ErrSchemeMismatch):
		return fmt.Errorf("%w: %v; check the URL's scheme and port", ErrUnsupported, err)
	}
	return err
}

// origin is a URL's scheme, host and port. Credentials are sent only to the origin that they were given for.
func origin(u *url.URL) string {
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	return u.Scheme + "://" + net.JoinHostPort(strings.ToLower(u.Hostname()), port)
}

// checkRedirect is an http.Client's CheckRedirect. It takes the secrets out of a request that leaves the first one's origin.
func checkRedirect(req *http.Request, via []*http.Request) error {
	req.Header.Del("Referer") // it would pass on our query
	if origin(req.URL) != origin(via[0].URL) {
		req.Header.Del("Authorization")
		req.Header.Del("X-Amz-Security-Token")
		req.Header.Del("X-Amz-S3session-Token")
	}
	if via[0].URL.Scheme == "https" && req.URL.Scheme != "https" {
		return fmt.Errorf("%w: it redirects from HTTPS to plain HTTP", ErrUnsupported)
	}
	if len(via) >= maxRedirects {
		return fmt.Errorf("%w: it redirects in circles", ErrUnsupported)
	}
	return nil
}
