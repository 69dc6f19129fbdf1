package fleettest

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A dialect is a kind of vault.
type dialect string

const (
	asPath      dialect = "path"
	asMeteVault dialect = "mete vault"
	asNginx     dialect = "nginx"
	asCaddy     dialect = "Caddy"
	asHTML      dialect = "HTML index"
	asS3        dialect = "S3"
	asAzure     dialect = "Azure"
)

func (d dialect) isPlainServer() bool { return d == asNginx || d == asCaddy || d == asHTML }

// A site serves the fleet's data in a dialect.
type site struct {
	*Fleet
	dialect
	uploaded  []byte // if not nil, every ETag is made of this
	fixedETag string // if not empty, every file has this
	writes    atomic.Int64
	sent      atomic.Int64           // bytes of ranges
	denies    atomic.Bool            // the folder "sub" is left out of indexes, and denied
	fallback  atomic.Bool            // a missing name gets a page
	before    atomic.Pointer[func()] // is called before each request
}

func newSite(f *Fleet, d dialect) *site {
	s := &site{Fleet: f, dialect: d}
	f.Vault.Intercept(s.serve)
	return s
}

func (s *site) path(name string) string { return filepath.Join(s.Dir, DataName, name) }

// put publishes a file with an mtime of its own, which lies before the virtual clock's start.
func (s *site) put(name string, data []byte) {
	staged, at := s.WriteFile("staged", data), time.Unix(900_000_000+10*s.writes.Add(1), 0)
	s.Must(os.Chtimes(staged, at, at))
	s.Must(os.MkdirAll(filepath.Dir(s.path(name)), 0o755))
	s.Must(os.Rename(staged, s.path(name)))
}

func (s *site) start(p *Peer, command string, flags ...string) *Process {
	url := "http://" + VaultHost + "/vault/"
	switch s.dialect {
	case asPath:
		url = s.path("") + "/"
	case asMeteVault:
		url = p.URL()
	case asS3:
		url, flags = "s3://vault/", append(slices.Clip(flags), "--credentials", s.awsKeys())
	case asAzure:
		url, flags = "az://vault/", append(slices.Clip(flags), "--credentials", s.WriteFile("azure", []byte("BlobEndpoint=http://"+VaultHost+";SharedAccessSignature=sig=a")))
	}
	return p.Start(command, url, flags...)
}

func (s *site) awsKeys() string {
	return s.WriteFile("aws", []byte("[default]\naws_access_key_id=a\naws_secret_access_key=b\n"))
}

func (s *site) serve(w http.ResponseWriter, r *http.Request, vault http.Handler) {
	if before := s.before.Load(); before != nil {
		(*before)()
	}
	name := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/vault"), "/")
	info, err := os.Stat(s.path(name))
	switch {
	case s.dialect == asMeteVault:
		vault.ServeHTTP(w, r)
	case s.denies.Load() && strings.HasPrefix(name, "sub"):
		w.WriteHeader(http.StatusForbidden)
	case err != nil && s.fallback.Load():
		s.serveFile(w, r, []byte("no such name"), time.Unix(800_000_000, 0))
	case err != nil:
		w.WriteHeader(http.StatusNotFound)
	case !info.IsDir():
		data, _ := os.ReadFile(s.path(name))
		s.serveFile(w, r, data, info.ModTime())
	case s.isPlainServer():
		s.serveIndex(w, name)
	default:
		s.serveKeys(w, r.FormValue("start-after"))
	}
}

func (s *site) etag(data []byte, modified time.Time) string {
	if s.fixedETag != "" {
		return s.fixedETag
	} else if s.dialect == asHTML { // as Apache spells it
		return fmt.Sprintf(`"%x-%x"`, len(data), modified.UnixMicro())
	} else if s.isPlainServer() {
		return fmt.Sprintf(`"%x-%x"`, modified.Unix(), len(data))
	} else if s.uploaded != nil {
		data = s.uploaded
	}
	return fmt.Sprintf(`"%x"`, md5.Sum(data))
}

func (s *site) serveFile(w http.ResponseWriter, r *http.Request, data []byte, modified time.Time) {
	if s.dialect == asAzure {
		r.Header.Set("Range", r.Header.Get("X-Ms-Range"))
	}
	var first, last int64
	if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); n == 2 {
		s.sent.Add(last + 1 - first)
	}
	w.Header().Set("ETag", s.etag(data, modified))
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", modified, bytes.NewReader(data))
}

func (s *site) serveIndex(w http.ResponseWriter, folder string) {
	entries, _ := os.ReadDir(s.path(folder))
	listed, links := []map[string]any{}, `<a href="../">../</a>`
	for _, e := range entries {
		info, err := e.Info()
		if err != nil || e.Name()[0] == '.' || e.Name() == "sub" && s.denies.Load() {
			continue
		}
		href, entry := e.Name()+"/", map[string]any{"name": e.Name(), "type": "directory", "mtime": info.ModTime().UTC().Format(http.TimeFormat)}
		if !e.IsDir() {
			href, entry["type"], entry["size"] = e.Name(), "file", info.Size()
		}
		if s.dialect == asCaddy {
			entry = map[string]any{"name": href, "is_dir": e.IsDir(), "size": info.Size(), "mod_time": info.ModTime()}
		}
		listed, links = append(listed, entry), links+fmt.Sprintf(`<a href="%s">%[1]s</a> %s`, href, info.ModTime().In(time.FixedZone("", -5*60*60)).Format("2006-01-02 15:04"))
	}
	if s.dialect == asHTML {
		fmt.Fprintf(w, "<html><head><title>Index of /vault/%s</title></head><body><pre>%s</pre></body></html>", folder, links)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(listed)
}

func (s *site) serveKeys(w http.ResponseWriter, after string) {
	whole, each, clock := "<ListBucketResult>%s</ListBucketResult>", "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents>", time.RFC3339
	if s.dialect == asAzure {
		whole, clock = "<EnumerationResults><Blobs>%s</Blobs><NextMarker/></EnumerationResults>", http.TimeFormat
		each = "<Blob><Name>%s</Name><Properties><Content-Length>%d</Content-Length><Etag>%s</Etag><Last-Modified>%s</Last-Modified></Properties></Blob>"
	}
	var keys []byte
	fs.WalkDir(os.DirFS(s.path("")), ".", func(name string, _ fs.DirEntry, _ error) error {
		data, unread := os.ReadFile(s.path(name))
		if info, err := os.Stat(s.path(name)); err == nil && unread == nil && name > after {
			keys = fmt.Appendf(keys, each, name, len(data), s.etag(data, info.ModTime()), info.ModTime().UTC().Format(clock))
		}
		return nil
	})
	fmt.Fprintf(w, whole, keys)
}
