package web_test

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/source/web"
)

func TestListRefusesUnusableFiles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		server http.HandlerFunc
		want   error
	}{
		"no ETag":           {Canned(200, "x"), source.ErrUnsupported},
		"weak ETag":         {Canned(200, "x", "ETag", `W/"v"`), source.ErrUnsupported},
		"no length":         {Canned(200, "", "ETag", `"v"`), source.ErrUnsupported},
		"no ranges":         {Canned(200, "x", "ETag", `"v"`, "Accept-Ranges", "none"), source.ErrUnsupported},
		"no HEAD":           {Canned(405, ""), source.ErrUnsupported},
		"redirect loop":     {Canned(302, "", "Location", "/file?token="+Secret), source.ErrUnsupported},
		"wrong credentials": {Canned(401, Secret), source.ErrDenied},
	} {
		_, err := MustNew(t, Serve(t, c.server)+"file?token="+Secret).List(t.Context())
		if !errors.Is(err, c.want) || strings.Contains(err.Error(), Secret) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWeakETagOnANewFileIsWaitedOut(t *testing.T) {
	t.Parallel()
	for age, fatal := range map[time.Duration]bool{0: false, time.Hour: true} {
		now := time.Now().UTC()
		url := Serve(t, Canned(200, "x", "ETag", `W/"v"`, "Date", now.Format(http.TimeFormat), "Last-Modified", now.Add(-age).Format(http.TimeFormat)))
		if _, _, err := MustNew(t, url+"file").Seal(t.Context()); err == nil || source.Fatal(err) != fatal {
			t.Errorf("a seal that is %v old: %v", age, err)
		}
	}
}

func TestSomethingElseInAFilesPlaceIsRefused(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle("/", Canned(200, "<html>", "ETag", `"v"`, "Content-Type", "text/html"))
	mux.Handle("/site/", http.NotFoundHandler())
	mux.Handle("/site/page", Canned(200, "<html>", "ETag", `"v"`, "Content-Type", "text/html"))
	mux.Handle("/private/", Canned(302, "", "Location", "/login"))
	mux.Handle("/tree/{$}", Canned(200, `[{"type":"file","name":"a","size":100}]`))
	url := Serve(t, mux)
	for path, refused := range map[string]bool{"private/ref.fa": true, "tree/": true, "site/page": false, "page": true, "private/latest.html": false} {
		if _, err := MustNew(t, url+path).List(t.Context()); source.Fatal(err) != refused {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestOpenChecksWhatWasSent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		server http.HandlerFunc
		want   error
	}{
		"right":            {Canned(206, "234", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), nil},
		"range ignored":    {Canned(200, "012345678", "ETag", `"v"`), source.ErrUnsupported},
		"200 with a range": {Canned(200, "012", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), source.ErrUnsupported},
		"other range":      {Canned(206, "012", "ETag", `"v"`, "Content-Range", "bytes 0-2/9"), source.ErrUnsupported},
		"too long":         {Canned(206, "01234", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), source.ErrUnsupported},
		"no version":       {Canned(206, "234", "Content-Range", "bytes 2-4/9"), source.ErrUnsupported},
		"If-Match ignored": {Canned(206, "234", "ETag", `"w"`, "Content-Range", "bytes 2-4/9"), source.ErrChanged},
		"other size":       {Canned(206, "234", "ETag", `"v"`, "Content-Range", "bytes 2-4/10"), source.ErrChanged},
		"shrunk":           {Canned(416, ""), source.ErrChanged},
	} {
		body, err := MustNew(t, Serve(t, c.server)+"file").Open(t.Context(), dataset.File{Size: 9, Object: "/file", Version: `"v"`}, 2, 3)
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if err == nil {
			body.Close()
		}
	}
}

func TestHostileListings(t *testing.T) {
	t.Parallel()
	file := func(name string) string { return `{"type":"file","etag":"\"v\"","name":"` + name + `"}` }
	for name, listing := range map[string]string{
		"parent":          "[" + file("..") + "]",
		"escape":          "[" + file("../x") + "]",
		"absolute":        "[" + file("/etc/passwd") + "]",
		"no name":         "[" + file("") + "]",
		"NUL":             "[" + file(`a\u0000`) + "]",
		"not UTF-8":       "[" + file("\xff") + "]",
		"too long":        "[" + file(strings.Repeat("x", 256)) + "]",
		"duplicate":       "[" + file("a") + "," + file("a") + "]",
		"parent folder":   `[{"type":"directory","name":".."}]`,
		"endless folders": `[{"type":"directory","name":"again and again"}]`,
		"negative size":   `[{"type":"file","name":"a","size":-1}]`,
		"some other JSON": `[{"name":"a"}]`,
		"link to nothing": `[{"type":"link","name":"a","target":""}]`,
		"link and folder": `[{"type":"link","name":"a","target":"b"},` + file("a") + "]",
		"HTML":            "<html>",
	} {
		if files, err := MustNew(t, Serve(t, Canned(200, listing))).List(t.Context()); !errors.Is(err, source.ErrUnsupported) {
			t.Errorf("%s: listed %+v, error %v", name, files, err)
		}
	}
}

func TestListingOutlastsRefusals(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, again := seen.LoadOrStore(r.URL.Path, true); {
		case r.URL.Path == "/":
			io.WriteString(w, `[{"type":"directory","name":"d"}]`)
		case !again:
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path == "/d/":
			io.WriteString(w, `[{"type":"file","name":"a"},{"type":"file","name":"b"}]`)
		default:
			Canned(200, "x", "ETag", `"v"`)(w, r)
		}
	}))
	if files := MustList(t, MustNew(t, url)); len(files) != 2 || files[1] != (dataset.File{Name: "d/b", Size: 1, Object: "/d/b", Version: `"v"`}) {
		t.Errorf("listed %+v", files)
	}
}

func TestCredentials(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	var got atomic.Value
	withUser := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { got.Store(r.Header.Get("Authorization")) })) + "f"
	file := filepath.Join(t.TempDir(), "credentials")
	Must(t, os.WriteFile(file, []byte("Bearer token\n"), 0o600))
	os.Setenv(source.CredentialsEnv, "env:pass:word")
	for _, c := range []struct{ url, file, want string }{
		{withUser, file, "Basic YWRhOmh1bnRlcjI="},
		{source.Redact(withUser), file, "Bearer token"},
		{source.Redact(withUser), "", "Basic ZW52OnBhc3M6d29yZA=="},
	} {
		src, err := source.New(t.Context(), c.url, source.Options{CredentialsFile: c.file})
		Must(t, err)
		if src.List(t.Context()); got.Load() != c.want {
			t.Errorf("sent %q, want %q", got.Load(), c.want)
		}
	}
	os.Setenv(source.CredentialsEnv, Secret)
	if _, err := source.New(t.Context(), source.Redact(withUser), source.Options{}); err == nil || strings.Contains(err.Error(), Secret) {
		t.Errorf("malformed credentials: %v", err)
	}
}

func TestSecretsStayOutOfErrors(t *testing.T) {
	t.Parallel()
	for _, format := range []string{
		"http://ada:%s@127.0.0.1:1/file", "http://127.0.0.1:1/file?sig=%s", "http://%s@127.0.0.1:1/tree/",
		"http://ada:%s/more@host/file", "http://ada:%s%%zz@host/", "ada:%s@host/file", "ftp://ada:%s@host/",
		"s3://key:%s@bucket/file", "s3://key:%s/more@bucket/file",
	} {
		url := fmt.Sprintf(format, Secret)
		src, err := source.New(t.Context(), url, source.Options{})
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error()+source.Redact(url), Secret) {
			t.Errorf("%s is shown as %s, with the error %v", url, source.Redact(url), err)
		}
	}
}

func TestRedirectToAnotherHostCarriesNoSecret(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization")+r.Referer() != "" {
			t.Errorf("the other host was sent %v", r.Header)
		}
		Canned(200, "x", "ETag", `"v"`)(w, r)
	}))
	defer other.Close()
	elsewhere := strings.Replace(other.URL, "127.0.0.1", "localhost", 1) + "/file"
	MustList(t, MustNew(t, Serve(t, Canned(302, "", "Location", elsewhere))+"file?token="+Secret))
}

func TestHTTPS(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle("/file", Canned(200, "x", "ETag", `"v"`))
	mux.Handle("/downgrade", Canned(302, "", "Location", "http://127.0.0.1:1/file"))
	server := httptest.NewUnstartedServer(mux)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	trusting := func(path string) source.Source {
		return WebOver(t, server.Client().Transport, server.URL+path, source.Options{})
	}
	MustList(t, trusting("/file"))
	if _, err := trusting("/downgrade").List(t.Context()); !source.Fatal(err) {
		t.Errorf("a redirect to plain HTTP: %v", err)
	}
	if _, err := MustNew(t, server.URL+"/file").List(t.Context()); !source.Fatal(err) {
		t.Errorf("an unknown authority: %v", err)
	}
}

// Behind a proxy that speaks HTTP/1.0 to the vault, only its JSON shows that a listing was cut off.
func TestAListingThatIsCutOffIsAskedForAgain(t *testing.T) {
	t.Parallel()
	for body, passes := range map[string]bool{`[{"name":"a","ty`: true, "[\r\n": true, "": true, "<html>": false, `{"a":`: false, "[x": false} {
		src := InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.Write([]byte(body))
		})
		if _, err := src.List(t.Context()); err == nil || source.Fatal(err) == passes {
			t.Errorf("%q: %v", body, err)
		}
	}
}

func TestAPageThatAnswersForEveryNameIsNotTheFile(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		path, kind string
		everyName  bool
		want       error
	}{
		{"/ref.tar", "text/html", true, source.ErrUnsupported},
		{"/ref.tar", "text/html", false, nil},
		{"/ref.html", "text/html", true, nil},
		{"/ref.tar", "application/x-tar", true, nil},
	} {
		src := InMemory(t, c.path, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", c.kind); c.everyName || r.URL.Path == c.path {
				AsNginx(w, 22, 1)
			} else {
				w.WriteHeader(http.StatusNotFound)
			}
		})
		if _, err := src.List(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAPageThatAnswersForEveryNameIsNotTheFileWhateverItIsCalled(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		path, canonical string
		size            int
		want            error
	}{
		{"/ref/genome", "", 22, source.ErrUnsupported},
		{"/ref.tar", "", 0, source.ErrUnsupported},
		{"/mirror/ref.tar", "/ref.tar", 22, source.ErrUnsupported},
		{"/ref/genome", "/genome.html", 22, nil},
	} {
		server := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"page"`)
			http.ServeContent(w, r, "page.html", time.Time{}, strings.NewReader(strings.Repeat("x", c.size)))
		}))
		src, err := source.New(t.Context(), server+c.path[1:], source.Options{Canonical: c.canonical})
		Must(t, err)
		if _, err := src.List(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestARefusalThatPassesDoesNotHideATreesSeal(t *testing.T) {
	t.Parallel()
	for _, status := range []int{400, 401, 403, 405, 421} {
		for lasting := 1; lasting <= 6; lasting++ {
			var refusals atomic.Int64
			src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
				switch {
				case refusals.Add(-1) >= 0:
					w.WriteHeader(status)
				case r.URL.Path == "/ref/":
					fmt.Fprint(w, `[{"name":"a","type":"file","size":1,"etag":"\"a\""}]`)
				case r.URL.Path == "/ref/.mete.seal":
					AsNginx(w, 22, 1)
				default:
					w.WriteHeader(http.StatusNotFound)
				}
			})
			MustList(t, src)
			refusals.Store(int64(lasting))
			if _, found, err := src.Seal(t.Context()); !found && err == nil {
				t.Errorf("after %d refusals with %d, there is said to be no seal", lasting, status)
			}
		}
	}
}

func TestAWebServersETagIsAnMD5OnlyIfItIsS3(t *testing.T) {
	t.Parallel()
	h := http.Header{"Etag": {`"` + SomeMD5 + `"`}}
	if sum := web.SumIn(h, h.Get("ETag")); sum.Known() {
		t.Errorf("any server: %+v", sum)
	}
	if h.Set("X-Amz-Request-Id", "1"); web.SumIn(h, h.Get("ETag")).Sum() != SomeMD5 {
		t.Errorf("S3: %+v", web.SumIn(h, h.Get("ETag")))
	}
}
