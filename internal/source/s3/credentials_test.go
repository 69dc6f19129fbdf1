package s3_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mete/internal/source"
	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
)

// These tests are of waits that must end when their cause does.

// The role's sessions are over as soon as they begin, so each request needs the keys in the file.
func TestRotatedKeysBehindARoleAreTakenUp(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	var valid atomic.Value
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPost:
			Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		case strings.Contains(r.Header.Get("Authorization"), "="+valid.Load().(string)+"/"):
			io.WriteString(w, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>x</SecretAccessKey>"+
				"<SessionToken>x</SessionToken><Expiration>2001-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>")
		default:
			Canned(403, "<ErrorResponse><Error><Code>InvalidClientTokenId</Code></Error></ErrorResponse>")(w, r)
		}
	}))
	os.Setenv("AWS_ENDPOINT_URL_STS", bucket.Endpoint)
	file := filepath.Join(t.TempDir(), "credentials")
	rotate := func(key string) {
		const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=%s\naws_secret_access_key=x\n"
		Must(t, os.WriteFile(file, fmt.Appendf(nil, text, key), 0o600))
		valid.Store(key)
	}
	rotate("OLD")
	src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file})
	Must(t, err)
	MustList(t, src)
	rotate("NEW")
	if _, err := src.List(t.Context()); source.Fatal(err) {
		t.Fatal(err)
	}
	MustList(t, src)
}

func TestARoleThatCannotBeHadYetIsWaitedFor(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	for _, c := range []struct {
		status int // 0 hangs up
		code   string
		fatal  bool
	}{{0, "", false}, {503, "Unavailable", false}, {400, "Throttling", false}, {403, "AccessDenied", true}} {
		bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c.status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<ErrorResponse><Error><Code>%s</Code></Error></ErrorResponse>", c.code)
		}))
		os.Setenv("AWS_MAX_ATTEMPTS", "1")
		os.Setenv("AWS_ENDPOINT_URL_STS", bucket.Endpoint)
		file := filepath.Join(t.TempDir(), "credentials")
		const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=A\naws_secret_access_key=x\n"
		Must(t, os.WriteFile(file, []byte(text), 0o600))
		src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file})
		Must(t, err)
		if _, err := src.List(t.Context()); err == nil || source.Fatal(err) != c.fatal {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestANewSecretForTheSameKeyExcusesEveryRequestUnderWay(t *testing.T) {
	t.Parallel()
	const underWay = 2
	arrived, renewed := make(chan struct{}, 10), make(chan struct{})
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if signedBy(r, "right") {
			Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
			return
		}
		arrived <- struct{}{}
		<-renewed
		Canned(403, "<Error><Code>SignatureDoesNotMatch</Code></Error>")(w, r)
	}))
	file := filepath.Join(t.TempDir(), "credentials")
	renew := func(secret string) {
		Must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=KEY\naws_secret_access_key="+secret+"\n"), 0o600))
	}
	renew("old")
	src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file})
	Must(t, err)
	ended := make(chan error)
	for range underWay {
		go func() { _, err := src.List(t.Context()); ended <- err }()
		<-arrived
	}
	renew("new")
	close(renewed)
	for range underWay {
		if err := <-ended; source.Fatal(err) {
			t.Error(err)
		}
	}
	if _, err := src.List(t.Context()); !errors.Is(err, source.ErrDenied) {
		t.Errorf("with a new secret that is wrong too: %v", err)
	}
	renew("right")
	Must(t, source.Retry(t.Context(), nil, func() error { _, err := src.List(t.Context()); return err }))
}

// signedBy checks a request's signature, as a store does.
func signedBy(r *http.Request, secret string) bool {
	auth := r.Header.Get("Authorization")
	parts := regexp.MustCompile(`Credential=(\w+)/\d+/([^/]+)/.*SignedHeaders=([^,]+)`).FindStringSubmatch(auth)
	again, _ := http.NewRequest(r.Method, "http://"+r.Host+r.RequestURI, nil)
	for name := range strings.SplitSeq(parts[3], ";") {
		if name != "host" {
			again.Header.Set(name, r.Header.Get(name))
		}
	}
	at, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
	v4.NewSigner().SignHTTP(r.Context(), aws.Credentials{AccessKeyID: parts[1], SecretAccessKey: secret}, again, r.Header.Get("X-Amz-Content-Sha256"), "s3", parts[2], at)
	return again.Header.Get("Authorization") == auth
}

// The store's clock is ahead, so the first session lapses there while this peer still takes it for good.
func TestASessionThatLapsesIsRenewed(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	var sessions atomic.Int64
	var revoked atomic.Bool
	start := time.Now().UTC()
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", start.Add(90*time.Minute).Format(http.TimeFormat))
		if r.Method == http.MethodPost {
			n := sessions.Add(1)
			fmt.Fprintf(w, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE%d</AccessKeyId><SecretAccessKey>x</SecretAccessKey><SessionToken>x</SessionToken>"+
				"<Expiration>%s</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>", n, start.Add(time.Duration(n)*time.Hour).Format(time.RFC3339))
		} else if revoked.Load() || strings.Contains(r.Header.Get("Authorization"), "=ROLE1/") {
			w.WriteHeader(http.StatusForbidden)
		} else {
			Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		}
	}))
	os.Setenv("AWS_ENDPOINT_URL_STS", bucket.Endpoint)
	file := filepath.Join(t.TempDir(), "credentials")
	const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=A\naws_secret_access_key=x\n"
	Must(t, os.WriteFile(file, []byte(text), 0o600))
	src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: file})
	Must(t, err)
	if _, err := src.List(t.Context()); source.Fatal(err) {
		t.Fatal(err)
	}
	MustList(t, src)
	revoked.Store(true)
	if _, err := src.List(t.Context()); !errors.Is(err, source.ErrDenied) {
		t.Errorf("a session that is denied while it lasts: %v", err)
	}
}

func TestAContainersKeysThatCannotBeHadYetAreWaitedFor(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	for status, fatal := range map[int]bool{0: false, 503: false, 429: false, 403: true} { // 0 hangs up
		bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		bucket.CredentialsFile = ""
		os.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", strings.Replace(bucket.Endpoint, "localhost", "127.0.0.1", 1))
		if _, err := MustNew(t, "s3://bucket/file", bucket).List(t.Context()); err == nil || source.Fatal(err) != fatal {
			t.Errorf("%d: %v", status, err)
		}
	}
}

// The answer to a HEAD has no body, and so cannot say RequestTimeTooSkewed.
func TestAHeadThatIsDeniedForThisMachinesClockIsSignedAgain(t *testing.T) {
	t.Parallel()
	for _, denied := range []bool{false, true} {
		bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(3 * time.Hour).UTC()
			w.Header().Set("Date", now.Format(http.TimeFormat))
			if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); denied || now.Sub(signed) > 15*time.Minute {
				w.WriteHeader(http.StatusForbidden)
			} else {
				Canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
			}
		}))
		if _, err := ListToTheEnd(t, MustNew(t, "s3://bucket/file", bucket)); denied && !errors.Is(err, source.ErrDenied) || !denied && err != nil {
			t.Errorf("denied %v: %v", denied, err)
		}
	}
}

func TestAContainersKeysAreWaitedForThoughTheAnswerIsCutShort(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	for _, status := range []int{200, 503} {
		bucket := ServeS3(t, Canned(status, `{"Acc`, "Content-Type", "application/json"))
		bucket.CredentialsFile = ""
		os.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", strings.Replace(bucket.Endpoint, "localhost", "127.0.0.1", 1))
		if _, err := MustNew(t, "s3://bucket/file", bucket).List(t.Context()); !errors.Is(err, backend.ErrNotSent) || source.Fatal(err) {
			t.Errorf("%d: %v", status, err)
		}
	}
}

func TestAnExpiredSessionIsWaitedForOnlyIfItCanBeRenewed(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	const keys = "[default]\naws_access_key_id=A\naws_secret_access_key=x\naws_session_token=old\n"
	for _, code := range []string{"ExpiredToken", "TokenRefreshRequired"} {
		nameless, err := os.Open(TempFile(t, keys))
		Must(t, err)
		defer nameless.Close()
		Must(t, os.Remove(nameless.Name()))
		for from, c := range map[string]struct {
			file  string
			final bool
		}{
			"the environment":     {"", true},
			"a file with no name": {fmt.Sprint("/dev/fd/", nameless.Fd()), true},
			"a file":              {TempFile(t, keys), false},
			"a program":           {TempFile(t, "[default]\ncredential_process=cat "+TempFile(t, `{"Version":1,"AccessKeyId":"A","SecretAccessKey":"x","SessionToken":"old"}`)), false},
		} {
			for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
				os.Setenv(name, "old")
			}
			bucket := ServeS3(t, refuseWith(400, code))
			bucket.CredentialsFile = c.file
			for _, key := range []string{"tree/", "file"} { // the answer to a file's HEAD has no code
				final := c.final || key == "file" && from == "a file" // as TestRenewedCredentialsAreTakenUp in package source has it
				if _, err := MustNew(t, "s3://bucket/"+key, bucket).List(t.Context()); errors.Is(err, source.ErrDenied) != final || !strings.Contains(err.Error(), "session has expired") {
					t.Errorf("%s for %s, with keys from %s: %v", code, key, from, err)
				}
			}
		}
	}
}
