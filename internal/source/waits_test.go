package source

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mete/internal/dataset"
)

// These tests are of waits that must end when their cause does.

// The vault answers 50 requests each minute, and refuses the rest.
func TestAThrottledVaultIsListedWithNoRequestAnsweredTwice(t *testing.T) {
	const folders = 100
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusBadGateway} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			answered, total := map[int64]int{}, 0
			l, err := listToTheEnd(t, inMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				mu.Lock()
				minute := time.Now().Unix() / 60
				allowed := answered[minute] < 50
				if allowed {
					answered[minute]++
					total++
				}
				mu.Unlock()
				switch {
				case !allowed:
					w.WriteHeader(status)
				case r.URL.Path == "/":
					var entries []string
					for n := range folders {
						entries = append(entries, fmt.Sprintf(`{"name":"%d","type":"directory"}`, n))
					}
					fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
				case r.Method == http.MethodGet:
					fmt.Fprintf(w, "[%s]", listed("file", 5, 1))
				default:
					asNginx(w, 5, 1)
				}
			}))
			if want := 2*(1+folders) + folders; err != nil || len(l.Files) != folders || total != want {
				t.Errorf("%d: %d files after %d answers, not %d, with the error %v", status, len(l.Files), total, want, err)
			}
		})
	}
}

func TestNoVaultIsTooSlowToList(t *testing.T) {
	for name, c := range map[string]struct{ head, byte time.Duration }{
		"a slow HEAD":             {head: 33 * time.Second},
		"a very slow one":         {head: time.Hour},
		"a listing that trickles": {byte: 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var lists atomic.Int64
			l, err := listToTheEnd(t, inMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead {
					takes(r, c.head)
					asNginx(w, 5, 1)
					return
				}
				lists.Add(1)
				for _, b := range []byte("[" + listed("file", 5, 1) + "]") {
					if takes(r, c.byte) {
						w.Write([]byte{b})
					}
				}
			}))
			if err != nil || len(l.Files) != 1 || lists.Load() != 2 {
				t.Errorf("%s: %d walks gave %+v, with the error %v", name, lists.Load(), l.Files, err)
			}
		})
	}
}

func TestARequestThatHangsIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		began := time.Now()
		_, err := listToTheEnd(t, inMemory(t, "/file", func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				<-r.Context().Done()
			}
			asNginx(w, 5, 1)
		}))
		if err != nil || time.Since(began) > time.Minute { // on the fake clock
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestWhatIsListedButNeverServedIsAnError(t *testing.T) {
	for _, lost := range []string{"make.sh", "spool/"} {
		for _, times := range []int64{1, 1000} {
			synctest.Test(t, func(t *testing.T) {
				var refused, heads atomic.Int64
				_, err := listToTheEnd(t, inMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
					switch {
					case r.URL.Path == "/"+lost && refused.Add(1) <= times:
						time.Sleep(time.Second) // so that the others are answered
						w.WriteHeader(http.StatusNotFound)
					case r.URL.Path == "/":
						fmt.Fprintf(w, `[%s,%s,{"name":"spool","type":"directory"}]`, listed("data", 5, 1), listed("make.sh", 5, 1))
					case r.Method == http.MethodGet:
						fmt.Fprint(w, "[]")
					default:
						if asNginx(w, 5, 1); r.URL.Path == "/data" {
							heads.Add(1)
						}
					}
				}))
				if times == 1 && err != nil || times > 1 && (!Fatal(err) || !strings.Contains(err.Error(), lost) || refused.Load() > 3) || heads.Load() > 1 {
					t.Errorf("%s was refused %d times, and another file asked for %d times: %v", lost, refused.Load(), heads.Load(), err)
				}
			})
		}
	}
}

func TestAKeyThatIsListedButNeverServedIsAnError(t *testing.T) {
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, `<ListBucketResult><Contents><Key>ghost</Key><Size>9000000</Size><ETag>e</ETag></Contents></ListBucketResult>`)
	}))
	src := mustNew(t, "s3://bucket/")
	var err error
	for range 3 {
		_, err = src.List(t.Context())
	}
	if !Fatal(err) || !strings.Contains(err.Error(), "ghost") {
		t.Errorf("the third listing ends with %v", err)
	}
}

func TestRenewedCredentialsAreTakenUp(t *testing.T) {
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
					canned(c.status, "<Error><Code>"+c.code+"</Code></Error>")(w, r)
				} else {
					canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
				}
			})
			url := Redact(serve(t, handler)) + "file"
			if c.code != "" {
				serveS3(t, handler)
				url = "s3://bucket/file"
			}
			file := filepath.Join(t.TempDir(), "credentials")
			renew := func(token string) {
				must(t, os.WriteFile(file, fmt.Appendf(nil, c.file, token), 0o600))
				valid.Store(token)
			}
			renew("first")
			src, err := New(t.Context(), url, Options{CredentialsFile: file})
			must(t, err)
			f := mustList(t, src)[0]
			for request, try := range map[string]func() error{
				"list": func() error { _, err := src.List(t.Context()); return err },
				"read": func() error { _, err := src.Open(t.Context(), f, 0, 1); return err },
				"seal": func() error {
					_, found, err := src.Seal(t.Context())
					if err == nil && !found {
						return fmt.Errorf("%w: a refusal was taken for an absence", ErrNotFound)
					}
					return err
				},
				"marker": func() error {
					sum, err := src.Peek(t.Context(), Page{Kind: MarkerPage})
					if err == nil && sum == (dataset.Hash{}) {
						return ErrNotFound
					}
					return err
				},
			} {
				renew(request)
				if first, second := try(), try(); Fatal(first) || second != nil {
					t.Errorf("%s: %v, and then %v", request, first, second)
				}
			}
			valid.Store("one that the file lacks")
			if _, err := src.List(t.Context()); !errors.Is(err, ErrDenied) {
				t.Errorf("with nothing renewed: %v", err)
			}
		})
	}
}

// The role's sessions are over as soon as they begin, so each request needs the keys in the file.
func TestRotatedKeysBehindARoleAreTakenUp(t *testing.T) {
	var valid atomic.Value
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPost:
			canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		case strings.Contains(r.Header.Get("Authorization"), "="+valid.Load().(string)+"/"):
			io.WriteString(w, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>x</SecretAccessKey>"+
				"<SessionToken>x</SessionToken><Expiration>2001-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>")
		default:
			canned(403, "<ErrorResponse><Error><Code>InvalidClientTokenId</Code></Error></ErrorResponse>")(w, r)
		}
	}))
	file := filepath.Join(t.TempDir(), "credentials")
	rotate := func(key string) {
		const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=%s\naws_secret_access_key=x\n"
		must(t, os.WriteFile(file, fmt.Appendf(nil, text, key), 0o600))
		valid.Store(key)
	}
	rotate("OLD")
	src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: file})
	must(t, err)
	mustList(t, src)
	rotate("NEW")
	if _, err := src.List(t.Context()); Fatal(err) {
		t.Fatal(err)
	}
	mustList(t, src)
}

func TestARoleThatCannotBeHadYetIsWaitedFor(t *testing.T) {
	for _, c := range []struct {
		status int // 0 hangs up
		code   string
		fatal  bool
	}{{0, "", false}, {503, "Unavailable", false}, {400, "Throttling", false}, {403, "AccessDenied", true}} {
		serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c.status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<ErrorResponse><Error><Code>%s</Code></Error></ErrorResponse>", c.code)
		}))
		t.Setenv("AWS_MAX_ATTEMPTS", "1")
		file := filepath.Join(t.TempDir(), "credentials")
		const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=A\naws_secret_access_key=x\n"
		must(t, os.WriteFile(file, []byte(text), 0o600))
		src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: file})
		must(t, err)
		if _, err := src.List(t.Context()); err == nil || Fatal(err) != c.fatal {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestANewSecretForTheSameKeyExcusesEveryRequestUnderWay(t *testing.T) {
	const underWay = 2
	arrived, renewed := make(chan struct{}, 10), make(chan struct{})
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if signedBy(r, "right") {
			canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
			return
		}
		arrived <- struct{}{}
		<-renewed
		canned(403, "<Error><Code>SignatureDoesNotMatch</Code></Error>")(w, r)
	}))
	file := filepath.Join(t.TempDir(), "credentials")
	renew := func(secret string) {
		must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=KEY\naws_secret_access_key="+secret+"\n"), 0o600))
	}
	renew("old")
	src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: file})
	must(t, err)
	ended := make(chan error)
	for range underWay {
		go func() { _, err := src.List(t.Context()); ended <- err }()
		<-arrived
	}
	renew("new")
	close(renewed)
	for range underWay {
		if err := <-ended; Fatal(err) {
			t.Error(err)
		}
	}
	if _, err := src.List(t.Context()); !errors.Is(err, ErrDenied) {
		t.Errorf("with a new secret that is wrong too: %v", err)
	}
	renew("right")
	must(t, Retry(t.Context(), nil, func() error { _, err := src.List(t.Context()); return err }))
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
	var sessions atomic.Int64
	var revoked atomic.Bool
	start := time.Now().UTC()
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", start.Add(90*time.Minute).Format(http.TimeFormat))
		if r.Method == http.MethodPost {
			n := sessions.Add(1)
			fmt.Fprintf(w, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE%d</AccessKeyId><SecretAccessKey>x</SecretAccessKey><SessionToken>x</SessionToken>"+
				"<Expiration>%s</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>", n, start.Add(time.Duration(n)*time.Hour).Format(time.RFC3339))
		} else if revoked.Load() || strings.Contains(r.Header.Get("Authorization"), "=ROLE1/") {
			w.WriteHeader(http.StatusForbidden)
		} else {
			canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
		}
	}))
	file := filepath.Join(t.TempDir(), "credentials")
	const text = "[default]\nrole_arn=arn:aws:iam::123456789012:role/reader\nsource_profile=base\n[base]\naws_access_key_id=A\naws_secret_access_key=x\n"
	must(t, os.WriteFile(file, []byte(text), 0o600))
	src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: file})
	must(t, err)
	if _, err := src.List(t.Context()); Fatal(err) {
		t.Fatal(err)
	}
	mustList(t, src)
	revoked.Store(true)
	if _, err := src.List(t.Context()); !errors.Is(err, ErrDenied) {
		t.Errorf("a session that is denied while it lasts: %v", err)
	}
}

func TestAContainersKeysThatCannotBeHadYetAreWaitedFor(t *testing.T) {
	for status, fatal := range map[int]bool{0: false, 503: false, 429: false, 403: true} { // 0 hangs up
		serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "")
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", strings.Replace(os.Getenv("AWS_ENDPOINT_URL"), "localhost", "127.0.0.1", 1))
		if _, err := mustNew(t, "s3://bucket/file").List(t.Context()); err == nil || Fatal(err) != fatal {
			t.Errorf("%d: %v", status, err)
		}
	}
}

// The answer to a HEAD has no body, and so cannot say RequestTimeTooSkewed.
func TestAHeadThatIsDeniedForThisMachinesClockIsSignedAgain(t *testing.T) {
	for _, denied := range []bool{false, true} {
		serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(3 * time.Hour).UTC()
			w.Header().Set("Date", now.Format(http.TimeFormat))
			if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); denied || now.Sub(signed) > 15*time.Minute {
				w.WriteHeader(http.StatusForbidden)
			} else {
				canned(200, "x", "ETag", `"v"`, "Content-Length", "1")(w, r)
			}
		}))
		if _, err := listToTheEnd(t, mustNew(t, "s3://bucket/file")); denied && !errors.Is(err, ErrDenied) || !denied && err != nil {
			t.Errorf("denied %v: %v", denied, err)
		}
	}
}

func TestAContainersKeysAreWaitedForThoughTheAnswerIsCutShort(t *testing.T) {
	for _, status := range []int{200, 503} {
		serveS3(t, canned(status, `{"Acc`, "Content-Type", "application/json"))
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "")
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", strings.Replace(os.Getenv("AWS_ENDPOINT_URL"), "localhost", "127.0.0.1", 1))
		if _, err := mustNew(t, "s3://bucket/file").List(t.Context()); !errors.Is(err, errNoKeys) || Fatal(err) {
			t.Errorf("%d: %v", status, err)
		}
	}
}
