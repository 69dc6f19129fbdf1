package web_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/testport"
)

// startMirror runs a real server on dir/data. command makes its arguments for an address.
func startMirror(t *testing.T, program string, command func(dir, address string) []string) Store {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(program + " is not installed")
	}
	dir, err := os.MkdirTemp("", "mirror") // Apache will not serve as root, so others must be able to enter it
	Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	Must(t, os.Chmod(dir, 0o755))
	st := FolderStore(t, filepath.Join(dir, "data"), "")
	st.Bare, st.Dated = true, true
	st.Put(filepath.Base(dir), nil)
	defer st.Remove(filepath.Base(dir))
	var log bytes.Buffer
	address := testport.Reserve()
	st.URL = "http://" + address + "/"
	cmd := exec.Command(program, command(dir, address)...)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = []string{"HOME=" + dir}, &log, &syscall.SysProcAttr{Setpgid: true} // Apache signals its whole group
	Must(t, cmd.Start())
	exited := make(chan struct{})
	go func() { cmd.Wait(); close(exited) }()
	t.Cleanup(func() { cmd.Process.Signal(syscall.SIGTERM); <-exited })
	if !comesUp(st.URL+filepath.Base(dir), exited) {
		t.Fatalf("%s does not start:\n%s", program, &log)
	}
	return st
}

func comesUp(url string, exited <-chan struct{}) bool {
	for {
		if resp, err := http.Head(url); err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
			return true
		}
		select {
		case <-exited:
			return false
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func startApache(t *testing.T, indexOptions string) Store {
	return startMirror(t, "apache2", func(dir, address string) []string {
		config := ""
		for _, module := range []string{"mpm_event", "authz_core", "dir", "autoindex"} {
			config += fmt.Sprintf("LoadModule %s_module /usr/lib/apache2/modules/mod_%[1]s.so\n", module)
		}
		config += fmt.Sprintf("ServerName localhost\nListen %s\nUser #65534\nGroup #65534\nPidFile pid\nErrorLog log\nDefaultRuntimeDir .\nDocumentRoot data\nOptions +Indexes\nIndexOptions %s\n", address, indexOptions)
		Must(t, os.WriteFile(dir+"/apache.conf", []byte(config), 0o644))
		return []string{"-d", dir, "-f", dir + "/apache.conf", "-DFOREGROUND"}
	})
}

func startCaddy(t *testing.T) Store {
	return startMirror(t, "caddy", func(dir, address string) []string {
		return []string{"file-server", "--browse", "--root", dir + "/data", "--listen", address}
	})
}

func TestConformanceOfMirrors(t *testing.T) {
	t.Parallel()
	t.Run("nginx", func(t *testing.T) { Suite(t, func(t *testing.T) Store { return startNginx(t, "html") }) })
	t.Run("apache", func(t *testing.T) {
		Suite(t, func(t *testing.T) Store { return startApache(t, "FancyIndexing HTMLTable") })
	})
	t.Run("caddy", func(t *testing.T) { Suite(t, startCaddy) })
}

func TestApachesOtherIndexes(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"None", "FancyIndexing IconsAreLinks XHTML"} {
		st, name := startApache(t, options), "a&b/"+strings.Repeat("long: ", 9)
		st.Put(name, []byte("a"))
		if files := MustList(t, MustNew(t, st.URL)); len(files) != 1 || files[0].Name != name {
			t.Errorf("%s: %+v", options, files)
		}
	}
}

func TestAnIndexFileNeverNarrowsATree(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"", "sub/"} {
		st := startNginx(t, "html")
		st.Put(folder+"old", nil)
		st.Put(folder+"new", nil)
		st.Put(folder+"index.html", []byte(`<html><title>Index of /`+folder+`</title><pre><a href="old">old</a></pre></html>`)) // as wget leaves it
		if l, err := MustNew(t, st.URL).List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "--files-from-checksums") {
			t.Errorf("%q: listed %+v: %v", folder, l.Files, err)
		}
	}
}

func TestALoopOfLinksInAnHTMLIndex(t *testing.T) {
	t.Parallel()
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<html><title>Index of %s</title><pre><a href="a/">a/</a><a href="b/">b/</a></pre></html>`, r.URL.Path)
	})))
	if _, err := src.List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "no end") {
		t.Error(err)
	}
}

func TestAFileThatIsReplacedWhileAnHTMLIndexIsListed(t *testing.T) {
	t.Parallel()
	var heads atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprint(w, `<html><title>Index of /</title><pre><a href="a">a</a></pre></html>`)
		} else {
			Canned(200, "page", "Content-Type", "text/html", "ETag", fmt.Sprintf(`"v%d"`, min(heads.Add(1), 2)))(w, r)
		}
	})))
	if _, err := src.List(t.Context()); !errors.Is(err, source.ErrUnsteady) {
		t.Error(err)
	}
	if f := MustList(t, src)[0]; f.Version != `"v2"` || !f.WebPage { // no listed size would show an error page for what it is
		t.Errorf("listed %+v", f)
	}
}

func TestANewMarkerShowsWithNoETag(t *testing.T) {
	t.Parallel()
	var day atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Unix(1e9+86400*day.Load(), 0), strings.NewReader("ready"))
	})))
	marker := source.Page{Kind: source.MarkerPage, Name: "READY"}
	monday := MustPeek(t, src, marker)
	if day.Add(1); MustPeek(t, src, marker) == monday {
		t.Error("the marker seems unchanged")
	}
}

func TestCaddysListingIsRefusedAtItsLimit(t *testing.T) {
	t.Parallel()
	items := make([]string, 9999) // it hides its own configuration file
	for n := range items {
		items[n] = fmt.Sprintf(`{"name":"%d/","is_dir":true,"mode":2147484141}`, n)
	}
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprintf(w, "[%s]", strings.Join(items, ","))
		} else {
			fmt.Fprint(w, "[]")
		}
	})))
	if _, err := src.List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "file_limit") {
		t.Error(err)
	}
}
