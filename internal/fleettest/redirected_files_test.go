package fleettest

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// A mirrorCase is an index that lists the file "a", and a mirror to which that file is redirected.
type mirrorCase struct {
	dialect
	undated bool          // the index shows no times, as Python's does
	later   time.Duration // than the listed time, that the mirror's file is dated
	old     bool          // the mirror has the last release's file
	chunks  int           // in that file, if not as many as in the new one
	path    string        // on the mirror, if not the index's own
	refusal string
}

const (
	olderThanListed = "redirected to an older file.*--allow mirror"
	lagIsUnseen     = "no exact times show whether that is behind.*--allow mirror"
)

// serve sets the case up, and returns its site.
func (c mirrorCase) serve(f *Fleet) *site {
	const host = "127.0.0.9"
	s, served := newSite(f, c.dialect), Chunks(2, "new")
	if s.put("a", served); c.old {
		served = Chunks(2+c.chunks, "old")
	}
	listener, err := f.Net.Machine(host).Listen(host + ":80")
	f.Must(err)
	mirror := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filepath.Base(r.URL.Path) != "a" {
			http.NotFound(w, r)
			return
		}
		s.serveFile(w, r, served, time.Unix(900_000_010, 0).Add(c.later))
	})}
	go mirror.Serve(listener)
	f.Cleanup(func() { mirror.Close() })
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Path == "/vault/" && c.undated:
			io.WriteString(w, `<html><head><title>Index of /vault/</title></head><body><pre><a href="a">a</a></pre></body></html>`)
		case r.URL.Path == "/vault/a":
			http.Redirect(w, r, "http://"+host+c.path+"/vault/a", http.StatusFound)
		default:
			return false
		}
		return true
	})
	return s
}

func TestAFileWithNoHashComesOnlyFromAMirrorThatIsSeenToBeCurrent(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, c := range map[string]mirrorCase{
		"nginx, a day behind":              {dialect: asNginx, old: true, later: -day, path: "/pub", refusal: olderThanListed},
		"nginx, behind, at the same path":  {dialect: asNginx, old: true, later: -day, refusal: olderThanListed},
		"nginx, filled first":              {dialect: asNginx, later: -time.Minute, path: "/pub", refusal: olderThanListed},
		"nginx, filled first, same path":   {dialect: asNginx, later: -time.Minute, refusal: olderThanListed},
		"nginx, keeping times":             {dialect: asNginx, path: "/pub"},
		"nginx, filled later":              {dialect: asNginx, later: time.Minute, path: "/pub"},
		"nginx, filled later, same path":   {dialect: asNginx, later: time.Minute},
		"Caddy, a day behind":              {dialect: asCaddy, old: true, later: -day, refusal: olderThanListed},
		"Caddy, behind, with another size": {dialect: asCaddy, old: true, later: -day, chunks: 1, refusal: olderThanListed},
		"Caddy, filled later":              {dialect: asCaddy, later: time.Minute},
		"HTML, a day behind":               {dialect: asHTML, old: true, later: -day, refusal: lagIsUnseen},
		"HTML, behind by just a zone":      {dialect: asHTML, old: true, later: -time.Hour, refusal: lagIsUnseen},
		"HTML, seconds behind":             {dialect: asHTML, old: true, later: -5 * time.Second, refusal: lagIsUnseen},
		"HTML, with no times":              {dialect: asHTML, old: true, later: -day, undated: true, refusal: lagIsUnseen},
		"HTML, east of UTC and sound":      {dialect: asHTML, later: -55 * time.Minute, refusal: lagIsUnseen},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, p := c.serve(f), f.Peers[0]
				if s.start(p, "get", "--trust-mtime", "--skip-unfit-seal"); c.refusal != "" {
					p.AwaitFailure(c.refusal)
					s.start(p, "get", "--trust-mtime", "--allow", "mirror")
				}
				if p.AwaitExit(0); !c.old {
					p.AwaitDone()
				}
			})
		})
	}
}

func TestAHashLetsAFileComeFromAnyMirror(t *testing.T) {
	t.Parallel()
	for _, d := range []dialect{asNginx, asCaddy, asHTML} {
		t.Run(string(d), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s := mirrorCase{dialect: d, later: -time.Minute}.serve(f)
				s.start(f.Peers[0], "get", "--checksums", s.listSums("a"))
				f.Peers[0].AwaitDone()
			})
		})
	}
}

func TestAMirrorThatMayBeBehindIsSealedOnlyIfThatIsAllowed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, seal := mirrorCase{dialect: asHTML}.serve(f), filepath.Join(f.Dir, "seal")
		args := []string{"seal", "http://" + VaultHost + "/vault/", "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize)}
		run := f.start("operator", args)
		run.AwaitExit(1)
		run.Await(lagIsUnseen)
		f.Mete(append(args, "--allow", "mirror")...)
		s.start(f.Peers[0], "get", "--seal", seal)
		f.Peers[0].AwaitDone()
	})
}

func TestATreeThatIsRedirectedWithItsIndexMayHaveACanonicalPath(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asHTML)
		s.put("sub/a", Chunks(2, "a"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			name, moved := strings.CutPrefix(r.URL.Path, "/moved/")
			if moved {
				http.Redirect(w, r, "/vault/"+name, http.StatusFound)
			}
			return moved
		})
		f.Peers[0].Start("get", "http://"+VaultHost+"/moved/", "--trust-mtime", "--canonical", "/usual/")
		f.Peers[0].AwaitDone()
	})
}

func TestAnUnlistedFileWithNoHashComesFromNoMirror(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asNginx), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put(".config", Chunks(1, "new"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			switch r.URL.Path {
			case "/vault/.config":
				http.Redirect(w, r, "/mirror/.config", http.StatusFound)
			case "/mirror/.config":
				s.serveFile(w, r, Chunks(1, "old"), time.Unix(800_000_000, 0))
			default:
				return false
			}
			return true
		})
		flags := []string{"--trust-mtime", "--files-from", f.WriteFile("names", []byte("a\n.config\n"))}
		s.start(p, "get", flags...)
		p.AwaitFailure(lagIsUnseen)
		s.start(p, "get", append(flags, "--allow", "mirror")...).AwaitExit(0)
	})
}
