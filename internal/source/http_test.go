package source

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
)

// canned answers every request alike. Its headers are names and values in turn.
func canned(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func TestListRefusesUnusableFiles(t *testing.T) {
	for name, c := range map[string]struct {
		server http.HandlerFunc
		want   error
	}{
		"no ETag":           {canned(200, "x"), ErrUnsupported},
		"weak ETag":         {canned(200, "x", "ETag", `W/"v"`), ErrUnsupported},
		"no length":         {canned(200, "", "ETag", `"v"`), ErrUnsupported},
		"no ranges":         {canned(200, "x", "ETag", `"v"`, "Accept-Ranges", "none"), ErrUnsupported},
		"no HEAD":           {canned(405, ""), ErrUnsupported},
		"redirect loop":     {canned(302, "", "Location", "/file?token="+secret), ErrUnsupported},
		"wrong credentials": {canned(401, secret), ErrDenied},
	} {
		_, err := mustNew(t, serve(t, c.server)+"file?token="+secret).List(t.Context())
		if !errors.Is(err, c.want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWeakETagOnANewFileIsWaitedOut(t *testing.T) {
	for age, fatal := range map[time.Duration]bool{0: false, time.Hour: true} {
		now := time.Now().UTC()
		url := serve(t, canned(200, "x", "ETag", `W/"v"`, "Date", now.Format(http.TimeFormat), "Last-Modified", now.Add(-age).Format(http.TimeFormat)))
		if _, _, err := mustNew(t, url+"file").Seal(t.Context()); err == nil || Fatal(err) != fatal {
			t.Errorf("a seal that is %v old: %v", age, err)
		}
	}
}

func TestSomethingElseInAFilesPlaceIsRefused(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/", canned(200, "<html>", "ETag", `"v"`, "Content-Type", "text/html"))
	mux.Handle("/site/", http.NotFoundHandler())
	mux.Handle("/site/page", canned(200, "<html>", "ETag", `"v"`, "Content-Type", "text/html"))
	mux.Handle("/private/", canned(302, "", "Location", "/login"))
	mux.Handle("/tree/{$}", canned(200, `[{"type":"file","name":"a","size":100}]`))
	url := serve(t, mux)
	for path, refused := range map[string]bool{"private/ref.fa": true, "tree/": true, "site/page": false, "page": true, "private/latest.html": false} {
		if _, err := mustNew(t, url+path).List(t.Context()); Fatal(err) != refused {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestOpenChecksWhatWasSent(t *testing.T) {
	for name, c := range map[string]struct {
		server http.HandlerFunc
		want   error
	}{
		"right":            {canned(206, "234", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), nil},
		"range ignored":    {canned(200, "012345678", "ETag", `"v"`), ErrUnsupported},
		"200 with a range": {canned(200, "012", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), ErrUnsupported},
		"other range":      {canned(206, "012", "ETag", `"v"`, "Content-Range", "bytes 0-2/9"), ErrUnsupported},
		"too long":         {canned(206, "01234", "ETag", `"v"`, "Content-Range", "bytes 2-4/9"), ErrUnsupported},
		"no version":       {canned(206, "234", "Content-Range", "bytes 2-4/9"), ErrUnsupported},
		"If-Match ignored": {canned(206, "234", "ETag", `"w"`, "Content-Range", "bytes 2-4/9"), ErrChanged},
		"other size":       {canned(206, "234", "ETag", `"v"`, "Content-Range", "bytes 2-4/10"), ErrChanged},
		"shrunk":           {canned(416, ""), ErrChanged},
	} {
		body, err := mustNew(t, serve(t, c.server)+"file").Open(t.Context(), dataset.File{Size: 9, Object: "/file", Version: `"v"`}, 2, 3)
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if err == nil {
			body.Close()
		}
	}
}

func TestHostileListings(t *testing.T) {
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
		if files, err := mustNew(t, serve(t, canned(200, listing))).List(t.Context()); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: listed %+v, error %v", name, files, err)
		}
	}
}

func TestListingOutlastsRefusals(t *testing.T) {
	var seen sync.Map
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, again := seen.LoadOrStore(r.URL.Path, true); {
		case r.URL.Path == "/":
			io.WriteString(w, `[{"type":"directory","name":"d"}]`)
		case !again:
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path == "/d/":
			io.WriteString(w, `[{"type":"file","name":"a"},{"type":"file","name":"b"}]`)
		default:
			canned(200, "x", "ETag", `"v"`)(w, r)
		}
	}))
	if files := mustList(t, mustNew(t, url)); len(files) != 2 || files[1] != (dataset.File{Name: "d/b", Size: 1, Object: "/d/b", Version: `"v"`}) {
		t.Errorf("listed %+v", files)
	}
}

func TestCredentials(t *testing.T) {
	var got atomic.Value
	withUser := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { got.Store(r.Header.Get("Authorization")) })) + "f"
	file := filepath.Join(t.TempDir(), "credentials")
	must(t, os.WriteFile(file, []byte("Bearer token\n"), 0o600))
	t.Setenv(CredentialsEnv, "env:pass:word")
	for _, c := range []struct{ url, file, want string }{
		{withUser, file, basic("ada:" + secret)},
		{Redact(withUser), file, "Bearer token"},
		{Redact(withUser), "", "Basic ZW52OnBhc3M6d29yZA=="},
	} {
		src, err := New(t.Context(), c.url, Options{CredentialsFile: c.file})
		must(t, err)
		if src.List(t.Context()); got.Load() != c.want {
			t.Errorf("sent %q, want %q", got.Load(), c.want)
		}
	}
	t.Setenv(CredentialsEnv, secret)
	if _, err := New(t.Context(), Redact(withUser), Options{}); err == nil || strings.Contains(err.Error(), secret) {
		t.Errorf("malformed credentials: %v", err)
	}
}

func TestSecretsStayOutOfErrors(t *testing.T) {
	for _, format := range []string{
		"http://ada:%s@127.0.0.1:1/file", "http://127.0.0.1:1/file?sig=%s", "http://%s@127.0.0.1:1/tree/",
		"http://ada:%s/more@host/file", "http://ada:%s%%zz@host/", "ada:%s@host/file", "ftp://ada:%s@host/",
		"s3://key:%s@bucket/file", "s3://key:%s/more@bucket/file",
	} {
		url := fmt.Sprintf(format, secret)
		src, err := New(t.Context(), url, Options{})
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error()+Redact(url), secret) {
			t.Errorf("%s is shown as %s, with the error %v", url, Redact(url), err)
		}
	}
}

func TestRedirectToAnotherHostCarriesNoSecret(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization")+r.Referer() != "" {
			t.Errorf("the other host was sent %v", r.Header)
		}
		canned(200, "x", "ETag", `"v"`)(w, r)
	}))
	defer other.Close()
	elsewhere := strings.Replace(other.URL, "127.0.0.1", "localhost", 1) + "/file"
	mustList(t, mustNew(t, serve(t, canned(302, "", "Location", elsewhere))+"file?token="+secret))
}

func TestHTTPS(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/file", canned(200, "x", "ETag", `"v"`))
	mux.Handle("/downgrade", canned(302, "", "Location", "http://127.0.0.1:1/file"))
	server := httptest.NewUnstartedServer(mux)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	trusting := func(path string) Source {
		src := mustNew(t, server.URL+path)
		src.(*httpSource).client.Transport.(*http.Transport).TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		return src
	}
	mustList(t, trusting("/file"))
	if _, err := trusting("/downgrade").List(t.Context()); !Fatal(err) {
		t.Errorf("a redirect to plain HTTP: %v", err)
	}
	if _, err := mustNew(t, server.URL+"/file").List(t.Context()); !Fatal(err) {
		t.Errorf("an unknown authority: %v", err)
	}
}

// Behind a proxy that speaks HTTP/1.0 to the vault, only its JSON shows that a listing was cut off.
func TestAListingThatIsCutOffIsAskedForAgain(t *testing.T) {
	for body, passes := range map[string]bool{`[{"name":"a","ty`: true, "[\r\n": true, "": true, "<html>": false, `{"a":`: false, "[x": false} {
		src := inMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.Write([]byte(body))
		})
		if _, err := src.List(t.Context()); err == nil || Fatal(err) == passes {
			t.Errorf("%q: %v", body, err)
		}
	}
}

func TestAPageThatAnswersForEveryNameIsNotTheFile(t *testing.T) {
	for _, c := range []struct {
		path, kind string
		everyName  bool
		want       error
	}{
		{"/ref.tar", "text/html", true, ErrUnsupported},
		{"/ref.tar", "text/html", false, nil},
		{"/ref.html", "text/html", true, nil},
		{"/ref.tar", "application/x-tar", true, nil},
	} {
		src := inMemory(t, c.path, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", c.kind); c.everyName || r.URL.Path == c.path {
				asNginx(w, 22, 1)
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
	for _, c := range []struct {
		path, canonical string
		size            int
		want            error
	}{
		{"/ref/genome", "", 22, ErrUnsupported},
		{"/ref.tar", "", 0, ErrUnsupported},
		{"/mirror/ref.tar", "/ref.tar", 22, ErrUnsupported},
		{"/ref/genome", "/genome.html", 22, nil},
	} {
		server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"page"`)
			http.ServeContent(w, r, "page.html", time.Time{}, strings.NewReader(strings.Repeat("x", c.size)))
		}))
		src, err := New(t.Context(), server+c.path[1:], Options{Canonical: c.canonical})
		must(t, err)
		if _, err := src.List(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestARefusalThatPassesDoesNotHideATreesSeal(t *testing.T) {
	for _, status := range []int{400, 401, 403, 405, 421} {
		for lasting := 1; lasting <= 6; lasting++ {
			var refusals atomic.Int64
			src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
				switch {
				case refusals.Add(-1) >= 0:
					w.WriteHeader(status)
				case r.URL.Path == "/ref/":
					fmt.Fprint(w, `[{"name":"a","type":"file","size":1,"etag":"\"a\""}]`)
				case r.URL.Path == "/ref/.mete.seal":
					asNginx(w, 22, 1)
				default:
					w.WriteHeader(http.StatusNotFound)
				}
			})
			mustList(t, src)
			refusals.Store(int64(lasting))
			if _, found, err := src.Seal(t.Context()); !found && err == nil {
				t.Errorf("after %d refusals with %d, there is said to be no seal", lasting, status)
			}
		}
	}
}
