package source

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestAProxysDenialIsFinalButItsOutageIsNot(t *testing.T) {
	for status, denied := range map[int]bool{407: true, 403: true, 405: true, 404: false, 429: false, 502: false, 503: false} {
		proxy, _ := url.Parse(serve(t, canned(status, "")))
		serveS3(t, http.NotFoundHandler())
		t.Setenv("AWS_ENDPOINT_URL", "https://vault.test")
		urls := []string{"https://vault.test/file", "s3://bucket/file"}
		if status == http.StatusProxyAuthRequired { // over plain HTTP, any other status may be the vault's
			urls = append(urls, "http://vault.test/file")
		}
		for _, url := range urls {
			src, err := New(t.Context(), url, Options{Proxy: proxy})
			must(t, err)
			_, errList := src.List(t.Context())
			_, _, errSeal := src.Seal(t.Context())
			_, errRead := src.Open(t.Context(), dataset.File{Size: 1, Version: `"v"`}, 0, 1)
			for _, err := range []error{errList, errSeal, errRead} {
				if text := fmt.Sprint(err); Fatal(err) != denied || errors.Is(err, ErrDenied) != denied || !strings.Contains(text, "the proxy") || strings.Contains(text, secret) {
					t.Errorf("%d for %s: %v", status, url, err)
				}
			}
		}
	}
}

func TestASOCKSProxysDenialIsFinal(t *testing.T) {
	for name, replies := range map[string][]string{"a wrong password": {"\x05\x02", "\x01\x01"}, "no method in common": {"\x05\xff"}, "a rule": {"\x05\x00", "\x05\x02\x00\x01"}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				defer conn.Close()
				for _, reply := range replies {
					conn.Read(make([]byte, 512))
					io.WriteString(conn, reply)
				}
			}
		}()
		src, err := New(t.Context(), "https://vault.test/file", Options{Proxy: &url.URL{Scheme: "socks5", User: url.UserPassword("ada", secret), Host: listener.Addr().String()}})
		must(t, err)
		if _, err := src.List(t.Context()); !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), "the proxy") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
