package audit

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// The kinds of vault.
const (
	fromJSON  = "json-index"
	fromHTML  = "html-index"
	fromS3    = "s3"
	fromGCS   = "gcs"
	fromAzure = "azure"
	fromHub   = "hugging-face"
	fromPath  = "path"
)

// A dialect answers a request, or else sets a file's headers and returns it, for the Vault to meter and send.
var dialects = map[string]func(exchange) *file{
	"": exchange.web, fromJSON: exchange.web, fromHTML: exchange.htmlWeb,
	fromS3: exchange.s3, fromGCS: exchange.gcs, fromAzure: exchange.azure, fromHub: exchange.hub,
}

// An exchange is one request. The tree lies in any top folder that it names.
type exchange struct {
	http.ResponseWriter
	r      *http.Request
	files  []*file
	hashes bool  // it tells each file's SHA-256
	parts  []int // see Night
}

var uploaded = time.Date(2024, 5, 1, 12, 0, 0, 0, time.UTC)

// pageLength is small, so that a small tree takes several pages.
const pageLength = 40

func (x exchange) search(name string) (int, bool) {
	return slices.BinarySearchFunc(x.files, name, func(f *file, name string) int { return strings.Compare(f.name, name) })
}

// find takes "TOP/NAME", and answers if there is no such file.
func (x exchange) find(key string) *file {
	_, name, _ := strings.Cut(key, "/")
	if at, ok := x.search(name); ok {
		return x.files[at]
	}
	x.WriteHeader(http.StatusNotFound)
	return nil
}

// page lists the keys that have a prefix, from the last of some bounds on. next is the first key that it leaves out.
func (x exchange) page(prefix string, from ...string) (top string, files []*file, next string) {
	top, _, _ = strings.Cut(prefix, "/")
	top += "/"
	for _, f := range x.files {
		if key := top + f.name; strings.HasPrefix(key, prefix) && key >= slices.Max(from) {
			if len(files) == pageLength {
				return top, files, key
			}
			files = append(files, f)
		}
	}
	return top, files, ""
}

// children calls visit for each entry of the folder that is asked for. A folder has no file.
func (x exchange) children(visit func(name string, f *file)) {
	_, prefix, _ := strings.Cut(x.r.URL.Path[1:], "/")
	seen := map[string]bool{}
	for _, f := range x.files {
		rest, below := strings.CutPrefix(f.name, prefix)
		name, _, isFolder := strings.Cut(rest, "/")
		if !below || seen[name] || f.name == sealName {
			continue
		}
		if seen[name] = true; isFolder {
			f = nil
		}
		visit(name, f)
	}
}

func webETag(f *file) string {
	if f.name == "" {
		return `"tonight"`
	}
	return fmt.Sprintf(`"%x"`, f.sha256()[:28])
}

func (x exchange) web() *file {
	key := x.r.URL.Path[1:]
	if strings.HasSuffix(key, "/") {
		var rows []map[string]any
		x.children(func(name string, f *file) {
			if f == nil {
				rows = append(rows, map[string]any{"name": name, "type": "directory", "mode": "755"})
			} else {
				rows = append(rows, map[string]any{"name": name, "type": "file", "size": len(f.bytes), "mode": "644", "etag": webETag(f)})
			}
		})
		json.NewEncoder(x).Encode(rows)
		return nil
	} else if strings.HasSuffix(key, ".seal") {
		key = "/" + sealName
	}
	f := x.find(key)
	if f == nil {
		return nil
	}
	if x.Header().Set("ETag", webETag(f)); x.hashes && f.name != sealName && x.r.Method == http.MethodHead {
		x.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(f.sha256())+":")
	}
	return f
}

func (x exchange) htmlWeb() *file {
	if !strings.HasSuffix(x.r.URL.Path, "/") {
		x.Header().Set("Last-Modified", uploaded.Format(http.TimeFormat))
		x.Header().Set("Content-Type", "application/octet-stream")
		return x.web()
	}
	x.Header().Set("Content-Type", "text/html")
	fmt.Fprintf(x, "<html><head><title>Index of %s</title></head><body><pre><a href=\"../\">../</a>\n", html.EscapeString(x.r.URL.Path))
	x.children(func(name string, f *file) {
		link := url.PathEscape(name)
		if f == nil {
			link, name = link+"/", name+"/"
		}
		fmt.Fprintf(x, "<a href=\"%s\">%s</a>\n", html.EscapeString(link), html.EscapeString(name))
	})
	fmt.Fprint(x, "</pre></body></html>\n")
	return nil
}

func (x exchange) s3() *file {
	q := x.r.URL.Query()
	if q.Has("prefix") {
		top, files, next := x.page(q.Get("prefix"), q.Get("continuation-token"), q.Get("start-after")+"\x00")
		fmt.Fprintf(x, "<ListBucketResult><Name>bucket</Name><KeyCount>%d</KeyCount><IsTruncated>%t</IsTruncated>", len(files), next != "")
		if next != "" {
			fmt.Fprintf(x, "<NextContinuationToken>%s</NextContinuationToken>", html.EscapeString(next))
		}
		for _, f := range files {
			fmt.Fprintf(x, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified>",
				html.EscapeString(top+f.name), len(f.bytes), f.upload(x.parts).etag, uploaded.Format(time.RFC3339))
			if x.parts != nil {
				fmt.Fprint(x, "<ChecksumAlgorithm>SHA256</ChecksumAlgorithm>")
			}
			fmt.Fprint(x, "</Contents>")
		}
		fmt.Fprint(x, "</ListBucketResult>")
		return nil
	}
	f := x.find(strings.TrimPrefix(x.r.URL.Path, "/bucket/"))
	if f != nil {
		x.Header().Set("ETag", f.upload(x.parts).etag)
		x.Header().Set("Last-Modified", uploaded.Format(http.TimeFormat))
		if x.parts != nil && x.tellParts(f.upload(x.parts)) {
			return nil
		}
	}
	return f
}

func (x exchange) gcs() *file {
	generation := func(f *file) string { return fmt.Sprint(binary.BigEndian.Uint64(f.sha256()) >> 2) }
	object := func(key string, f *file) map[string]any {
		return map[string]any{"name": key, "size": fmt.Sprint(len(f.bytes)), "generation": generation(f), "crc32c": f.crc32c(), "timeCreated": uploaded}
	}
	q := x.r.URL.Query()
	key, isObject := strings.CutPrefix(x.r.URL.Path, "/storage/v1/b/bucket/o/")
	if !isObject {
		top, files, next := x.page(q.Get("prefix"), q.Get("pageToken"), q.Get("startOffset"))
		var items []any
		for _, f := range files {
			items = append(items, object(top+f.name, f))
		}
		json.NewEncoder(x).Encode(map[string]any{"kind": "storage#objects", "items": items, "nextPageToken": next})
		return nil
	}
	switch f := x.find(key); {
	case f == nil:
	case q.Has("ifGenerationMatch") && q.Get("ifGenerationMatch") != generation(f):
		x.WriteHeader(http.StatusPreconditionFailed)
	case q.Get("alt") != "media":
		json.NewEncoder(x).Encode(object(key, f))
	default:
		x.Header().Set("X-Goog-Generation", generation(f))
		return f
	}
	return nil
}

func (x exchange) azure() *file {
	q := x.r.URL.Query()
	if q.Get("comp") == "list" {
		top, files, next := x.page(q.Get("prefix"), q.Get("marker"))
		fmt.Fprint(x, "<EnumerationResults><Blobs>")
		for _, f := range files {
			fmt.Fprintf(x, "<Blob><Name>%s</Name><Properties><Content-Length>%d</Content-Length><Etag>0x%X</Etag><Content-MD5>%s</Content-MD5>"+
				"<Last-Modified>%s</Last-Modified><BlobType>BlockBlob</BlobType></Properties></Blob>",
				html.EscapeString(top+f.name), len(f.bytes), f.sha256()[:8], base64.StdEncoding.EncodeToString(f.md5()), uploaded.Format(http.TimeFormat))
		}
		fmt.Fprintf(x, "</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", html.EscapeString(next))
		return nil
	}
	f := x.find(strings.TrimPrefix(x.r.URL.Path, "/account/bucket/"))
	if f == nil {
		return nil
	}
	x.r.Header.Set("Range", x.r.Header.Get("X-Ms-Range"))
	x.Header().Set("ETag", fmt.Sprintf(`"0x%X"`, f.sha256()[:8]))
	x.Header().Set("Last-Modified", uploaded.Format(http.TimeFormat))
	if x.Header().Set("X-Ms-Blob-Type", "BlockBlob"); x.r.Method == http.MethodHead {
		x.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(f.md5()))
	}
	return f
}

// hub keeps the files whose SHA-256 it tells in a storage of their own, to which it redirects.
func (x exchange) hub() *file {
	if folder, ok := strings.CutPrefix(x.r.URL.Path, "/api/datasets/org/repo/tree/main/"); ok {
		top, files, next := x.page(folder+"/", x.r.URL.Query().Get("cursor"))
		if next != "" {
			x.Header().Set("Link", fmt.Sprintf(`<%s?recursive=true&cursor=%s>; rel="next"`, x.r.URL.EscapedPath(), url.QueryEscape(next)))
		}
		rows := []any{}
		for _, f := range files {
			row := map[string]any{"type": "file", "path": top + f.name, "size": len(f.bytes), "oid": fmt.Sprintf("%x", f.gitSHA1())}
			if x.hashes {
				row["lfs"] = map[string]string{"oid": fmt.Sprintf("%x", f.sha256())}
			}
			rows = append(rows, row)
		}
		json.NewEncoder(x).Encode(rows)
		return nil
	}
	key, stored := strings.CutPrefix(strings.TrimPrefix(x.r.URL.Path, "/datasets/org/repo/resolve/main/"), "/storage/")
	f := x.find(key)
	switch {
	case f == nil:
	case stored:
		x.Header().Set("ETag", webETag(f))
	case x.hashes:
		x.Header().Set("X-Linked-Etag", fmt.Sprintf(`"%x"`, f.sha256()))
		x.Header().Set("X-Linked-Size", fmt.Sprint(len(f.bytes)))
		x.Header().Set("Location", (&url.URL{Path: "/storage/" + key, RawQuery: fmt.Sprintf("%x", f.sha256())}).String())
		x.WriteHeader(http.StatusFound)
		return nil
	default:
		x.Header().Set("ETag", fmt.Sprintf(`"%x"`, f.gitSHA1()))
	}
	if f != nil && stored && x.r.URL.RawQuery != fmt.Sprintf("%x", f.sha256()) { // a link to storage never leads to other bytes
		x.WriteHeader(http.StatusForbidden)
		return nil
	}
	return f
}
