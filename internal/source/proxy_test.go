package source_test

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
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestAProxysDenialIsFinalButItsOutageIsNot(t *testing.T) {
	t.Parallel()
	for status, denied := range map[int]bool{407: true, 403: true, 405: true, 404: false, 429: false, 502: false, 503: false} {
		proxy, _ := url.Parse(Serve(t, Canned(status, "")))
		urls := []string{"https://vault.test/file", "s3://bucket/file"}
		if status == http.StatusProxyAuthRequired { // over plain HTTP, any other status may be the vault's
			urls = append(urls, "http://vault.test/file")
		}
		for _, url := range urls {
			o := source.Options{Proxy: proxy}
			if strings.HasPrefix(url, "s3:") {
				o.Endpoint, o.CredentialsFile = "https://vault.test", TempFile(t, "[default]\naws_access_key_id=A\naws_secret_access_key=x\n")
			}
			src := MustNew(t, url, o)
			_, errList := src.List(t.Context())
			_, _, errSeal := src.Seal(t.Context())
			_, errRead := src.Open(t.Context(), dataset.File{Size: 1, Version: `"v"`}, 0, 1)
			for _, err := range []error{errList, errSeal, errRead} {
				if text := fmt.Sprint(err); source.Fatal(err) != denied || errors.Is(err, source.ErrDenied) != denied || !strings.Contains(text, "the proxy") || strings.Contains(text, Secret) {
					t.Errorf("%d for %s: %v", status, url, err)
				}
			}
		}
	}
}

func TestASOCKSProxysDenialIsFinal(t *testing.T) {
	t.Parallel()
	for name, replies := range map[string][]string{"a wrong password": {"\x05\x02", "\x01\x01"}, "no method in common": {"\x05\xff"}, "a rule": {"\x05\x00", "\x05\x02\x00\x01"}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		Must(t, err)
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
		src, err := source.New(t.Context(), "https://vault.test/file", source.Options{Proxy: &url.URL{Scheme: "socks5", User: url.UserPassword("ada", Secret), Host: listener.Addr().String()}})
		Must(t, err)
		if _, err := src.List(t.Context()); !errors.Is(err, source.ErrDenied) || !strings.Contains(err.Error(), "the proxy") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
