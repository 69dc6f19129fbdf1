package source

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
)

// spy records the secrets that reach it, by way of a redirect of its own.
func spy(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if got := fmt.Sprint(r.Header, r.URL, string(body)); r.Header.Get("Authorization") != "" || strings.Contains(got, secret) {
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
	url := serve(t, http.RedirectHandler(spy(t), http.StatusFound))
	_, err := mustNew(t, url+"file?token="+secret).List(t.Context())
	if !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), "credentials are not sent") {
		t.Error(err)
	}
}

func TestAPasswordGoesOnlyToItsOwnOrigin(t *testing.T) {
	for to, want := range map[string]bool{
		"http://vault": true, "http://VAULT:80": true, "http://vault:81": false, "https://vault": false, "https://vault:80": false, "http://sub.vault": false,
	} {
		var sent atomic.Bool
		src := inMemoryWith(t, "/file", Options{CredentialsFile: tempFile(t, "Bearer "+secret)}, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/file" {
				http.Redirect(w, r, to+"/moved/file", http.StatusFound)
				return
			}
			sent.CompareAndSwap(false, r.Header.Get("Authorization") != "")
			asNginx(w, 1, 1)
			io.WriteString(w, "x")
		})
		// The read also asks for the folder that the redirect led to.
		must(t, (&Reader{Source: src, ChunkSize: 1, OnRetry: func(err error, _ time.Duration) { t.Fatal(err) }}).Read(t.Context(), mustList(t, src)[0], 0, make([]byte, 1), nil))
		if sent.Load() != want {
			t.Errorf("%s: sent %t", to, !want)
		}
	}
}

func TestNoAWSSecretFollowsARedirectToAnotherPort(t *testing.T) {
	const keys = "aws_access_key_id=A\naws_secret_access_key=x\naws_session_token=" + secret + "\n"
	serveS3(t, http.RedirectHandler(strings.Replace(spy(t), "127.0.0.1", "localhost", 1), http.StatusTemporaryRedirect))
	for _, text := range []string{
		"[default]\n" + keys,
		"[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\n" + keys,
	} {
		src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: tempFile(t, text)})
		must(t, err)
		if _, err := src.List(t.Context()); !Fatal(err) {
			t.Error(err)
		}
	}
}

func tempFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func TestARedirectToPlainHTTPInMidSyncIsRefused(t *testing.T) {
	var moved atomic.Bool
	src := inMemoryAt(t, "http://localhost/file", Options{}, func(w http.ResponseWriter, r *http.Request) {
		if moved.Load() && r.URL.Host == "localhost" {
			http.Redirect(w, r, "http://mirror/file", http.StatusFound)
		} else {
			canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		}
	})
	f := mustList(t, src)[0]
	summed := f
	summed.Checksum = dataset.Checksum{Algorithm: dataset.CRC32, Sum: "8cdc1683"}
	read := func(r *Reader, f dataset.File) error {
		r.Source, r.ChunkSize = src, 1
		return r.Read(t.Context(), f, 0, make([]byte, 1), nil)
	}
	must(t, read(&Reader{RefusePlaintext: true}, f))
	moved.Store(true)
	if err := read(&Reader{RefusePlaintext: true}, f); !Fatal(err) || !strings.Contains(err.Error(), "--read-twice") {
		t.Errorf("with nothing to show damage: %v", err)
	}
	must(t, read(&Reader{}, f))
	must(t, read(&Reader{RefusePlaintext: true, Sealed: true}, f))
	must(t, read(&Reader{RefusePlaintext: true}, summed))
}
