package source_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// spy records the secrets that reach it, by way of a redirect of its own.
func spy(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if got := fmt.Sprint(r.Header, r.URL, string(body)); r.Header.Get("Authorization") != "" || strings.Contains(got, Secret) {
			t.Errorf("another origin got %s", got)
		}
		if r.URL.Path != "/last/file" {
			http.Redirect(w, r, "/last/file", http.StatusTemporaryRedirect)
			return
		}
		w.WriteHeader(http.StatusUnauthorized)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/file"
}

func TestNoPasswordFollowsARedirectToAnotherPort(t *testing.T) {
	t.Parallel()
	url := Serve(t, http.RedirectHandler(spy(t), http.StatusFound))
	_, err := MustNew(t, url+"file?token="+Secret).List(t.Context())
	if !errors.Is(err, source.ErrDenied) || !strings.Contains(err.Error(), "credentials are not sent") {
		t.Error(err)
	}
}

func TestAPasswordGoesOnlyToItsOwnOrigin(t *testing.T) {
	t.Parallel()
	for to, want := range map[string]bool{
		"http://vault": true, "http://VAULT:80": true, "http://vault:81": false, "https://vault": false, "https://vault:80": false, "http://sub.vault": false,
	} {
		var sent atomic.Bool
		src := InMemoryWith(t, "/file", source.Options{CredentialsFile: TempFile(t, "Bearer "+Secret)}, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/file" {
				http.Redirect(w, r, to+"/moved/file", http.StatusFound)
				return
			}
			sent.CompareAndSwap(false, r.Header.Get("Authorization") != "")
			AsNginx(w, 1, 1)
			io.WriteString(w, "x")
		})
		// The read also asks for the folder that the redirect led to.
		Must(t, (&source.Reader{Source: src, ChunkSize: 1, OnRetry: func(err error, _ time.Duration) { t.Fatal(err) }}).Read(t.Context(), MustList(t, src)[0], 0, make([]byte, 1), nil))
		if sent.Load() != want {
			t.Errorf("%s: sent %t", to, !want)
		}
	}
}

func TestNoAWSSecretFollowsARedirectToAnotherPort(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	const keys = "aws_access_key_id=A\naws_secret_access_key=x\naws_session_token=" + Secret + "\n"
	bucket := ServeS3(t, http.RedirectHandler(strings.Replace(spy(t), "127.0.0.1", "localhost", 1), http.StatusTemporaryRedirect))
	os.Setenv("AWS_ENDPOINT_URL_STS", bucket.Endpoint)
	for _, text := range []string{
		"[default]\n" + keys,
		"[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\n" + keys,
	} {
		src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: TempFile(t, text)})
		Must(t, err)
		if _, err := src.List(t.Context()); !source.Fatal(err) {
			t.Error(err)
		}
	}
}

func TestARedirectToPlainHTTPInMidSyncIsRefused(t *testing.T) {
	t.Parallel()
	var moved atomic.Bool
	src := InMemoryAt(t, "http://localhost/file", source.Options{}, func(w http.ResponseWriter, r *http.Request) {
		if moved.Load() && r.URL.Host == "localhost" {
			http.Redirect(w, r, "http://mirror/file", http.StatusFound)
		} else {
			Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		}
	})
	f := MustList(t, src)[0]
	summed := f
	summed.Checksum = dataset.NewChecksum(dataset.CRC32, "8cdc1683")
	read := func(r *source.Reader, f dataset.File) error {
		r.Source, r.ChunkSize = src, 1
		return r.Read(t.Context(), f, 0, make([]byte, 1), nil)
	}
	Must(t, read(&source.Reader{RefusePlaintext: true}, f))
	moved.Store(true)
	if err := read(&source.Reader{RefusePlaintext: true}, f); !source.Fatal(err) || !strings.Contains(err.Error(), "--read-twice") {
		t.Errorf("with nothing to show damage: %v", err)
	}
	Must(t, read(&source.Reader{}, f))
	Must(t, read(&source.Reader{RefusePlaintext: true, Sealed: true}, f))
	Must(t, read(&source.Reader{RefusePlaintext: true}, summed))
}
