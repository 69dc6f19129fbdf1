package source_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestASecretInTheWrongPlaceStaysOutOfErrors(t *testing.T) {
	t.Parallel()
	show := func(url string, o source.Options) {
		t.Helper()
		src, err := source.New(t.Context(), url, o)
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error()+source.Redact(url)+source.Host(url), Secret) {
			t.Errorf("%s is shown as %s, with the error %v", url, source.Redact(url), err)
		}
	}
	// Each password begins so that the user passes for a host.
	for _, format := range []string{"1/%s@vault/file", "1/%s?x@vault/file", "1/%s#x@vault/file", "1/a@%s@vault/file", "1/file?to=a@b&sig=%s"} {
		show("http://127.0.0.1:"+fmt.Sprintf(format, Secret), source.Options{})
	}
	show("http://ada:p@localhost/"+Secret+"@vault/file", source.Options{})
	for _, url := range []string{"http://127.0.0.1:1/file", "s3://bucket/file"} {
		for _, file := range []string{"ada:" + Secret, "Bearer " + Secret, Secret} {
			show(url, source.Options{CredentialsFile: file})
		}
	}
}

func TestAPathMayHoldAnAt(t *testing.T) {
	t.Parallel()
	MustList(t, MustNew(t, Serve(t, Canned(200, "x", "ETag", `"v"`))+"logo@2x.png"))
}

func TestASecretInARedirectOrAnEndpointStaysOutOfErrors(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	show := func(url string) {
		t.Helper()
		src, err := source.New(t.Context(), url, source.Options{})
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error(), Secret) {
			t.Errorf("the error is %v", err)
		}
	}
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "/100%/file?signature="+Secret)
		w.WriteHeader(http.StatusFound)
	}))
	defer vault.Close()
	show(vault.URL + "/file")
	os.Setenv(source.AnonymousEnv, "1")
	for _, format := range []string{"ada:%s@127.0.0.1:1", "http://ada:%s/x@127.0.0.1:1", "http://127.0.0.1:1?token=%s"} {
		os.Setenv("AWS_ENDPOINT_URL", fmt.Sprintf(format, Secret))
		show("s3://bucket/file")
	}
}

func TestRenewedCredentialsAreTakenUp(t *testing.T) {
	t.Parallel()
	const awsFile = "[default]\naws_access_key_id=KEY%[1]s\naws_secret_access_key=x\naws_session_token=%[1]s\n"
	for name, c := range map[string]struct {
		file   string
		status int
		code   string
	}{
		"a bearer token":      {"Bearer %s\n", 401, ""},
		"an S3 session token": {awsFile, 400, "ExpiredToken"},
		"an S3 key":           {awsFile, 403, "InvalidAccessKeyId"},
	} {
		t.Run(name, func(t *testing.T) {
			var valid atomic.Value
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if token := valid.Load().(string); !strings.Contains(r.Header.Get("Authorization"), token) {
					Canned(c.status, "<Error><Code>"+c.code+"</Code></Error>")(w, r)
				} else {
					Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
				}
			})
			url := source.Redact(Serve(t, handler)) + "file"
			var bucket source.Options
			if c.code != "" {
				bucket = ServeS3(t, handler)
				url = "s3://bucket/file"
			}
			file := filepath.Join(t.TempDir(), "credentials")
			renew := func(token string) {
				Must(t, os.WriteFile(file, fmt.Appendf(nil, c.file, token), 0o600))
				valid.Store(token)
			}
			renew("first")
			src, err := source.New(t.Context(), url, source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file})
			Must(t, err)
			f := MustList(t, src)[0]
			for request, try := range map[string]func() error{
				"list": func() error { _, err := src.List(t.Context()); return err },
				"read": func() error { _, err := src.Open(t.Context(), f, 0, 1); return err },
				"seal": func() error {
					_, found, err := src.Seal(t.Context())
					if err == nil && !found {
						return fmt.Errorf("%w: a refusal was taken for an absence", source.ErrNotFound)
					}
					return err
				},
				"marker": func() error {
					sum, err := src.Peek(t.Context(), source.Page{Kind: source.MarkerPage})
					if err == nil && sum == (dataset.Hash{}) {
						return source.ErrNotFound
					}
					return err
				},
			} {
				renew(request)
				if first, second := try(), try(); source.Fatal(first) || second != nil {
					t.Errorf("%s: %v, and then %v", request, first, second)
				}
			}
			valid.Store("one that the file lacks")
			if _, err := src.List(t.Context()); !errors.Is(err, source.ErrDenied) {
				t.Errorf("with nothing renewed: %v", err)
			}
		})
	}
}
