package rest

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"mete/internal/source/backend"
)

// A clone of a transport that speaks HTTP/2 goes on offering that in its handshakes.
func TestAServerThatPrefersHTTP2IsNotOfferedIt(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(lookalikes))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	tuned := http.DefaultTransport.(*http.Transport).Clone()
	tuned.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	Tune(tuned, backend.Options{})
	for name, transport := range map[string]http.RoundTripper{"tuned": tuned, "counted": Counted(tuned, backend.Options{})} {
		if resp, err := (&http.Client{Transport: transport}).Head(server.URL + "/a"); err != nil || resp.ProtoMajor != 1 {
			t.Errorf("%s: %v", name, err)
		}
	}
}
