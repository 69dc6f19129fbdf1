// Package rest holds what the backends that speak HTTP share: connections, redirects, ranges, ETags and checksum headers.
package rest

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"mete/internal/source/backend"
)

const (
	maxRedirects    = 10
	maxHeaderBytes  = 1 << 20
	readBufferBytes = 16 << 10 // so that a small file comes with its headers
)

// Tune fits a transport to range reads.
func Tune(t *http.Transport, o backend.Options) {
	t.DisableCompression = true // ranges and sizes are those of the stored bytes
	// A request's watchdog decides when to give up. These only end what it leaves behind.
	t.DialContext, t.TLSHandshakeTimeout = newDialer().DialContext, backend.MaxIdleTimeout
	if t.Proxy = http.ProxyFromEnvironment; o.Proxy != nil {
		t.Proxy = http.ProxyURL(o.Proxy)
	}
	if o.Dial != nil {
		t.DialContext, t.Proxy = o.Dial, nil
	}
	t.OnProxyConnectResponse = checkTunnel
	t.MaxIdleConns, t.MaxIdleConnsPerHost = 2*backend.MaxConcurrency, 2*backend.MaxConcurrency // reads, and what confirms them
	t.ReadBufferSize = readBufferBytes
	t.MaxResponseHeaderBytes = maxHeaderBytes
	// Under HTTP/2 all reads would share one connection, and its fate.
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	if t.TLSClientConfig != nil {
		t.TLSClientConfig.NextProtos = nil // a clone of http.DefaultTransport would still offer HTTP/2
	}
}

// checkTunnel judges a proxy's answer to CONNECT, whose status net/http would drop.
func checkTunnel(_ context.Context, _ *url.URL, _ *http.Request, resp *http.Response) error {
	status := fmt.Sprintf("%d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	switch r := backend.Refused(resp); {
	case resp.StatusCode == http.StatusOK:
		return nil
	case backend.Fatal(r) && !backend.Absent(r): // some proxies answer 404 while DNS is down
		return fmt.Errorf("%s: %w", status, backend.ErrProxyDenied)
	}
	return fmt.Errorf("the proxy answered %s", status)
}

// socksDenial matches net/http's words for a SOCKS proxy's denials, which have no types.
var socksDenial = regexp.MustCompile(`^socks connect .*(authentication|not allowed by ruleset)`)

// TransportError drops the URL that net/http quotes, and picks out the
// failures that waiting will not cure.
func TransportError(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = e.Err
	}
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "failed to parse Location header"): // which it quotes, with any signature
		return errors.New("it redirects to a malformed URL")
	case errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(x509.HostnameError)):
		return fmt.Errorf("%w: %v; check the host's name, or point SSL_CERT_FILE at its certificate authority", backend.ErrUnsupported, err)
	case err != nil && socksDenial.MatchString(err.Error()):
		return fmt.Errorf("%v: %w", err, backend.ErrProxyDenied)
	case errors.Is(err, http.ErrSchemeMismatch):
		return fmt.Errorf("%w: %v; check the URL's scheme and port", backend.ErrUnsupported, err)
	}
	return err
}

// CheckRedirect is an http.Client's CheckRedirect. It takes the secrets out of a request that leaves the first one's origin.
func CheckRedirect(req *http.Request, via []*http.Request) error {
	req.Header.Del("Referer") // it would pass on our query
	if backend.Origin(req.URL) != backend.Origin(via[0].URL) {
		req.Header.Del("Authorization")
		req.Header.Del("X-Amz-Security-Token")
		req.Header.Del("X-Amz-S3session-Token")
	}
	if via[0].URL.Scheme == "https" && req.URL.Scheme != "https" {
		return fmt.Errorf("%w: it redirects from HTTPS to plain HTTP", backend.ErrUnsupported)
	}
	if len(via) >= maxRedirects {
		return fmt.Errorf("%w: it redirects in circles", backend.ErrUnsupported)
	}
	return nil
}

// Plaintext reports whether bytes from u cross a network with nothing but TCP's 16-bit sum to guard them.
func Plaintext(u *url.URL) bool {
	if u.Scheme == "https" || u.Hostname() == "localhost" {
		return false
	}
	host, err := netip.ParseAddr(u.Hostname())
	return err != nil || !host.IsLoopback()
}
