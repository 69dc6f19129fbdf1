package source

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
)

var someDigest = base64.StdEncoding.EncodeToString(make([]byte, 32))

func TestS3TrustsOnlyWholeObjectSHA256(t *testing.T) {
	for _, c := range []struct {
		name, etag, header, value, kind string
		want                            bool
	}{
		{"whole", `"e"`, "Sha256", someDigest, "FULL_OBJECT", true},
		{"whole, on an older store", `"e"`, "Sha256", someDigest, "", true},
		{"composite", `"e"`, "Sha256", someDigest, "COMPOSITE", false},
		{"composite by its suffix", `"e"`, "Sha256", someDigest + "-3", "", false},
		{"composite by its ETag", `"e-3"`, "Sha256", someDigest, "", false},
		{"a CRC and an MD5 ETag", `"d41d8cd98f00b204e9800998ecf8427e"`, "Crc32", "AAAAAA==", "FULL_OBJECT", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", c.etag)
				w.Header().Set("Content-Length", "5")
				if r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
					w.Header().Set("X-Amz-Checksum-"+c.header, c.value)
					w.Header().Set("X-Amz-Checksum-Type", c.kind)
				}
			}))
			if f := mustList(t, mustNew(t, "s3://bucket/key"))[0]; f.Checksum.Trusted() != c.want {
				t.Errorf("checksum %+v", f.Checksum)
			}
		})
	}
}

func TestS3Listing(t *testing.T) {
	var objects atomic.Value
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.Header().Set("ETag", `"e"`)
			w.Header().Set("Content-Length", "1")
			w.Header().Set("X-Amz-Checksum-Sha256", someDigest)
			return
		}
		fmt.Fprintf(w, `<ListBucketResult><EncodingType>url</EncodingType>%s</ListBucketResult>`, objects.Load())
	}))
	object := func(key string, size int, more string) string {
		return fmt.Sprintf(`<Contents><Key>%s</Key><Size>%d</Size><ETag>e</ETag>%s</Contents>`, key, size, more)
	}
	src := mustNew(t, "s3://bucket/p/")

	objects.Store(object("p/", 0, "") + object("p/marker/", 0, "") + object("p/a+b%2B%01", 1, "") +
		object("p/hashed", 1, "<ChecksumAlgorithm>SHA256</ChecksumAlgorithm>"))
	files := mustList(t, src)
	if len(files) != 3 || !files[2].Mode.IsDir() || files[0] != (dataset.File{Name: "a b+\x01", Size: 1, Object: "/p/a b+\x01", Version: `"e"`,
		Checksum: dataset.Checksum{Algorithm: dataset.VaultMD5, Presumed: true}}) || !files[1].Checksum.Trusted() {
		t.Errorf("listed %+v", files)
	}
	for _, bad := range []string{"p/../x", "p//x", "p/./x", "p/x/", "q/x", "p/a/x", "p/a", "p/%00", "p/%ff", "p/%z"} {
		objects.Store(object("p/a", 1, "") + object("p/a.b", 1, "") + object(bad, 1, ""))
		if _, err := src.List(t.Context()); !errors.Is(err, ErrUnsupported) {
			t.Errorf("key %q: %v", bad, err)
		}
	}
}

func TestS3Errors(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   error
	}{
		{503, "SlowDown", nil}, {500, "InternalError", nil}, {400, "RequestTimeout", nil}, {400, "ExpiredToken", nil},
		{403, "SignatureDoesNotMatch", ErrDenied}, {301, "PermanentRedirect", ErrDenied}, {412, "PreconditionFailed", ErrChanged},
	} {
		t.Run(c.code, func(t *testing.T) {
			var requests atomic.Int64
			serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				requests.Add(1)
				w.WriteHeader(c.status)
				fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", c.code, secret)
			}))
			t.Setenv("AWS_MAX_ATTEMPTS", "5")
			_, err := mustNew(t, "s3://bucket/key").Open(t.Context(), dataset.File{Size: 9, Version: `"e"`}, 0, 1)
			if !refusedWith(err, c.status) || Fatal(err) != (c.want != nil) || c.want != nil && !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if !strings.Contains(err.Error(), c.code) || strings.Contains(err.Error(), secret) || requests.Load() != 1 {
				t.Errorf("%d requests, and the error %q", requests.Load(), err)
			}
		})
	}
}

func TestS3Credentials(t *testing.T) {
	var signature atomic.Value
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signature.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusForbidden)
	}))
	signedWith := func(o Options) string {
		src, err := New(t.Context(), "s3://bucket/key", o)
		must(t, err)
		if _, found, err := src.Seal(t.Context()); found || err != nil {
			t.Fatalf("a forbidden seal: found %v, error %v", found, err)
		}
		return signature.Load().(string)
	}
	if got := signedWith(Options{}); !strings.Contains(got, "KEYFROMENV") {
		t.Errorf("from the environment: %q", got)
	}
	file := filepath.Join(t.TempDir(), "credentials")
	must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=KEYFROMFILE\naws_secret_access_key=x\n"), 0o600))
	if got := signedWith(Options{CredentialsFile: file}); !strings.Contains(got, "KEYFROMFILE") {
		t.Errorf("from a file: %q", got)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	if _, err := mustNew(t, "s3://bucket/key").List(t.Context()); !errors.Is(err, ErrDenied) || !errors.Is(err, errNoKeys) {
		t.Errorf("with no credentials: %v", err)
	}
	t.Setenv(AnonymousEnv, "1")
	if got := signedWith(Options{}); got != "" {
		t.Errorf("anonymously: %q", got)
	}
}

// versitygw does not encode keys when asked to, and lists U+FFFD for any character that XML cannot carry.
func TestAKeyThatTheListingGarblesIsNotCopiedUnderThatName(t *testing.T) {
	for listed, want := range map[string]error{"a\uFFFD": ErrUnsupported, "a\uFFFD/": ErrUnsupported, "true\uFFFD": nil, "true\uFFFD/": nil} {
		serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method != http.MethodHead:
				fmt.Fprintf(w, `<ListBucketResult><Contents><Key>p/%s</Key><Size>0</Size><ETag>e</ETag></Contents></ListBucketResult>`, listed)
			case r.URL.Path == "/bucket/p/"+listed && want == nil:
				w.Header().Set("ETag", `"e"`)
				w.Header().Set("Content-Length", "0")
			default:
				w.WriteHeader(http.StatusNotFound)
			}
		}))
		if _, err := mustNew(t, "s3://bucket/p/").List(t.Context()); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", listed, err, want)
		}
	}
}

// MinIO answers so to the requests that are under way when it is stopped.
func TestAStoreThatIsShuttingDownIsAskedAgain(t *testing.T) {
	serveS3(t, canned(499, ""))
	src := mustNew(t, "s3://bucket/a")
	_, errRead := src.Open(t.Context(), dataset.File{Size: 1, Version: `"e"`}, 0, 1)
	_, _, errSeal := src.Seal(t.Context())
	for _, err := range []error{errRead, errSeal} {
		if err == nil || Fatal(err) {
			t.Errorf("got %v", err)
		}
	}
}
