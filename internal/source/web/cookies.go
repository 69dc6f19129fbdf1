package web

import (
	"net/http"
	"net/http/cookiejar"
	"sync"

	"mete/internal/source/backend"
)

// A cookieKeeper returns the cookies that redirects set, by which an archive admits a reader. Each goes only to the origin that set
// it, and stays in memory. Other cookies are dropped: a balancer's could tie a long-lived agent to a server with an old release.
type cookieKeeper struct {
	next http.RoundTripper
	jars sync.Map // a *cookiejar.Jar for each origin
}

func (k *cookieKeeper) RoundTrip(req *http.Request) (*http.Response, error) {
	origin := backend.Origin(req.URL)
	if jar, ok := k.jars.Load(origin); ok {
		req = req.Clone(req.Context())
		for _, cookie := range jar.(*cookiejar.Jar).Cookies(req.URL) {
			req.AddCookie(cookie)
		}
	}
	resp, err := k.next.RoundTrip(req)
	if err == nil && resp.Header.Get("Location") != "" && resp.Header.Get("Set-Cookie") != "" {
		empty, _ := cookiejar.New(nil) // it never fails
		jar, _ := k.jars.LoadOrStore(origin, empty)
		jar.(*cookiejar.Jar).SetCookies(req.URL, resp.Cookies())
	}
	return resp, err
}
