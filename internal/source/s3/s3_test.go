package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
)

func TestS3TrustsOnlyWholeObjectSHA256(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, etag, header, value, kind string
		want                            bool
	}{
		{"whole", `"e"`, "Sha256", SomeDigest, "FULL_OBJECT", true},
		{"whole, on an older store", `"e"`, "Sha256", SomeDigest, "", true},
		{"composite", `"e"`, "Sha256", SomeDigest, "COMPOSITE", false},
		{"composite by its suffix", `"e"`, "Sha256", SomeDigest + "-3", "", false},
		{"composite by its ETag", `"e-3"`, "Sha256", SomeDigest, "", false},
		{"a CRC and an MD5 ETag", `"d41d8cd98f00b204e9800998ecf8427e"`, "Crc32", "AAAAAA==", "FULL_OBJECT", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", c.etag)
				w.Header().Set("Content-Length", "5")
				if r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
					w.Header().Set("X-Amz-Checksum-"+c.header, c.value)
					w.Header().Set("X-Amz-Checksum-Type", c.kind)
				}
			}))
			if f := MustList(t, MustNew(t, "s3://bucket/key", bucket))[0]; f.Checksum.Trusted() != c.want {
				t.Errorf("checksum %+v", f.Checksum)
			}
		})
	}
}

func TestS3Listing(t *testing.T) {
	t.Parallel()
	var objects atomic.Value
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.Header().Set("ETag", `"e"`)
			w.Header().Set("Content-Length", "1")
			w.Header().Set("X-Amz-Checksum-Sha256", SomeDigest)
			return
		}
		fmt.Fprintf(w, `<ListBucketResult><EncodingType>url</EncodingType>%s</ListBucketResult>`, objects.Load())
	}))
	object := func(key string, size int, more string) string {
		return fmt.Sprintf(`<Contents><Key>%s</Key><Size>%d</Size><ETag>e</ETag>%s</Contents>`, key, size, more)
	}
	src := MustNew(t, "s3://bucket/p/", bucket)

	objects.Store(object("p/", 0, "") + object("p/marker/", 0, "") + object("p/a+b%2B%01", 1, "") +
		object("p/hashed", 1, "<ChecksumAlgorithm>SHA256</ChecksumAlgorithm>"))
	files := MustList(t, src)
	if len(files) != 3 || !files[2].Mode.IsDir() || files[0] != (dataset.File{Name: "a b+\x01", Size: 1, Object: "/p/a b+\x01", Version: `"e"`,
		Checksum: dataset.NewChecksum(dataset.VaultMD5, "").WithPresumed(true)}) || !files[1].Checksum.Trusted() {
		t.Errorf("listed %+v", files)
	}
	for _, bad := range []string{"p/../x", "p//x", "p/./x", "p/x/", "q/x", "p/a/x", "p/a", "p/%00", "p/%ff", "p/%z"} {
		objects.Store(object("p/a", 1, "") + object("p/a.b", 1, "") + object(bad, 1, ""))
		if _, err := src.List(t.Context()); !errors.Is(err, source.ErrUnsupported) {
			t.Errorf("key %q: %v", bad, err)
		}
	}
}

func TestS3Errors(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	for _, c := range []struct {
		status int
		code   string
		want   error
	}{
		{503, "SlowDown", nil}, {500, "InternalError", nil}, {400, "RequestTimeout", nil}, {400, "ExpiredToken", nil},
		{403, "SignatureDoesNotMatch", source.ErrDenied}, {301, "PermanentRedirect", source.ErrDenied}, {412, "PreconditionFailed", source.ErrChanged},
	} {
		t.Run(c.code, func(t *testing.T) {
			var requests atomic.Int64
			bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				requests.Add(1)
				w.WriteHeader(c.status)
				fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", c.code, Secret)
			}))
			os.Setenv("AWS_MAX_ATTEMPTS", "5")
			_, err := MustNew(t, "s3://bucket/key", bucket).Open(t.Context(), dataset.File{Size: 9, Version: `"e"`}, 0, 1)
			if !backend.RefusedWith(err, c.status) || source.Fatal(err) != (c.want != nil) || c.want != nil && !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if !strings.Contains(err.Error(), c.code) || strings.Contains(err.Error(), Secret) || requests.Load() != 1 {
				t.Errorf("%d requests, and the error %q", requests.Load(), err)
			}
		})
	}
}

func TestS3Credentials(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	var signature atomic.Value
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signature.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusForbidden)
	}))
	os.Setenv("AWS_ENDPOINT_URL", bucket.Endpoint)
	os.Setenv("AWS_ACCESS_KEY_ID", "KEYFROMENV")
	os.Setenv("AWS_SECRET_ACCESS_KEY", Secret)
	signedWith := func(o source.Options) string {
		src, err := source.New(t.Context(), "s3://bucket/key", o)
		Must(t, err)
		if _, found, err := src.Seal(t.Context()); found || err != nil {
			t.Fatalf("a forbidden seal: found %v, error %v", found, err)
		}
		return signature.Load().(string)
	}
	if got := signedWith(source.Options{}); !strings.Contains(got, "KEYFROMENV") {
		t.Errorf("from the environment: %q", got)
	}
	file := filepath.Join(t.TempDir(), "credentials")
	Must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=KEYFROMFILE\naws_secret_access_key=x\n"), 0o600))
	if got := signedWith(source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file}); !strings.Contains(got, "KEYFROMFILE") {
		t.Errorf("from a file: %q", got)
	}
	os.Setenv("AWS_ACCESS_KEY_ID", "")
	if _, err := MustNew(t, "s3://bucket/key").List(t.Context()); !errors.Is(err, source.ErrDenied) || !errors.Is(err, backend.ErrNotSent) {
		t.Errorf("with no credentials: %v", err)
	}
	os.Setenv(source.AnonymousEnv, "1")
	if got := signedWith(source.Options{}); got != "" {
		t.Errorf("anonymously: %q", got)
	}
}

// versitygw does not encode keys when asked to, and lists U+FFFD for any character that XML cannot carry.
func TestAKeyThatTheListingGarblesIsNotCopiedUnderThatName(t *testing.T) {
	t.Parallel()
	for listed, want := range map[string]error{"a\uFFFD": source.ErrUnsupported, "a\uFFFD/": source.ErrUnsupported, "true\uFFFD": nil, "true\uFFFD/": nil} {
		bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
		if _, err := MustNew(t, "s3://bucket/p/", bucket).List(t.Context()); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", listed, err, want)
		}
	}
}

// MinIO answers so to the requests that are under way when it is stopped.
func TestAStoreThatIsShuttingDownIsAskedAgain(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, Canned(499, ""))
	src := MustNew(t, "s3://bucket/a", bucket)
	_, errRead := src.Open(t.Context(), dataset.File{Size: 1, Version: `"e"`}, 0, 1)
	_, _, errSeal := src.Seal(t.Context())
	for _, err := range []error{errRead, errSeal} {
		if err == nil || source.Fatal(err) {
			t.Errorf("got %v", err)
		}
	}
}
