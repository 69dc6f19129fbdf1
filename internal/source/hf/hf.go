// Package hf is the backend for repositories on the Hugging Face Hub. A file's version is the hash by which
// the Hub knows its bytes, so a commit that leaves the file alone costs nothing. See journal/cloud-sources.md.
package hf

import (
	"cmp"
	"context"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
)

type hub struct {
	client   *objects.Client
	token    *token
	api      string // the URL of the repository in the Hub's API
	files    string // the URL below which the files of each revision lie
	revision string // a branch, a tag or a commit, percent-encoded

	commits commits

	denials atomic.Int64 // by the storage, since it last sent a file
}

// denialsBorne is how many times in a row the storage may deny what the Hub has just allowed. Many reads can meet one hiccup.
const denialsBorne = 20

// locationForm has the kind of repository, its name, the revision and the path.
var locationForm = regexp.MustCompile(`(?s)^(?:(models|datasets|spaces)/)?(\w[\w.-]*/\w[\w.-]*)(?:@(refs/(?:pr|convert)/[\w.-]+|[^/?:@.][^/?:@]*))?(?:/(.*))?$`)

// New takes "[datasets/|spaces/]ORG/REPO[@REVISION][/PATH]". Only the revision is percent-encoded.
func New(location string, o backend.Options) (backend.Backend, error) {
	errForm := fmt.Errorf("%w: write hf://ORG/REPO@REVISION/PATH or hf://datasets/ORG/REPO@REVISION/PATH, with any token in HF_TOKEN", backend.ErrUnsupported)
	m := locationForm.FindStringSubmatch(location)
	if m == nil {
		return nil, errForm
	}
	kind, repo, key := cmp.Or(m[1], "models"), m[2], m[4]
	revision, err := url.PathUnescape(cmp.Or(m[3], "main"))
	if err != nil || slices.Contains(strings.Split(key, "/"), "..") {
		return nil, errForm
	}
	endpoint, ok := objects.ParseEndpoint(cmp.Or(o.Endpoint, os.Getenv("HF_ENDPOINT"), "https://huggingface.co"))
	if !ok {
		return nil, fmt.Errorf("%w: write HF_ENDPOINT as https://HOST, with no user, password or query", backend.ErrUnsupported)
	}
	h := &hub{
		client:   objects.NewClient(endpoint, o),
		api:      fmt.Sprintf("%s/api/%s/%s", endpoint, kind, repo),
		files:    fmt.Sprintf("%s/%s/resolve/", endpoint, strings.TrimPrefix(kind+"/"+repo, "models/")),
		revision: url.PathEscape(revision),
	}
	h.client.HTTP.CheckRedirect = checkRedirect
	if h.token, err = newToken(o.CredentialsFile); err != nil {
		return nil, err
	}
	root := "hf://" + strings.TrimSuffix(strings.TrimSuffix(location, key), "/") + "/"
	return &objects.Bucket{Store: h, Client: h.client, Root: root, Key: key, Options: o}, nil
}

// checkRedirect ends a HEAD at the redirect to a large file's storage, which describes the file.
func checkRedirect(req *http.Request, via []*http.Request) error {
	if req.Method == http.MethodHead && describesLargeFile(req.Response) {
		return http.ErrUseLastResponse
	}
	return rest.CheckRedirect(req, via)
}

func describesLargeFile(resp *http.Response) bool {
	return resp.StatusCode < http.StatusBadRequest && resp.Header.Get("X-Linked-Size") != ""
}

// keyOf takes a file's ID, which is its SHA-256 if it is large, and otherwise Git's hash.
func keyOf(path string, size int64, id string) objects.Key {
	k := objects.Key{Name: path, Size: size, ETag: id}
	if sum, _ := backend.HexChecksum(id); sum.Algorithm() == dataset.SHA256 {
		k.Checksum = sum
	} else if b, err := hex.DecodeString(id); err == nil && len(b) == sha1.Size {
		k.Checksum = dataset.NewChecksum(dataset.GitSHA1(size), hex.EncodeToString(b))
	}
	return k
}

// servedID returns the ID of the file in an answer. The Hub's word comes first, since storage that it redirects to has ETags of its own.
func servedID(resp *http.Response) string {
	id := resp.Header.Get("ETag")
	for ; resp != nil; resp = resp.Request.Response {
		id = cmp.Or(resp.Header.Get("X-Linked-Etag"), id)
	}
	return strings.Trim(strings.TrimPrefix(id, "W/"), `"`)
}

var nextLink = regexp.MustCompile(`<([^>]*)>[^,]*;\s*rel="?next\b`)

// List's token is the query of the next page. The rest of that link is ignored: a mirror may leave the Hub's own host in it.
func (h *hub) List(ctx context.Context, prefix, _, token string) (keys []objects.Key, next string, err error) {
	folder := strings.TrimSuffix("/"+url.PathEscape(strings.TrimSuffix(prefix, "/")), "/")
	commit, _ := ctx.Value(commitKey{}).(string)
	resp, err := h.send(ctx, http.MethodGet, h.api+"/tree/"+cmp.Or(commit, h.revision)+folder+"?"+cmp.Or(token, "recursive=true"), 0, backend.WholeFile)
	if err != nil {
		return nil, "", err
	}
	var entries []struct {
		Type, Path, OID string
		Size            int64
		LFS             struct{ OID string }
	}
	if err := objects.DecodeJSON(resp, &entries); err != nil {
		return nil, "", err
	} else if entries == nil {
		return nil, "", objects.ErrGarbled
	}
	for _, e := range entries {
		if strings.HasPrefix(e.LFS.OID, "*") { // the Hub masks the hashes of files that this reader may not have
			return nil, "", errGated
		} else if e.Type != "directory" {
			keys = append(keys, keyOf(e.Path, e.Size, cmp.Or(e.LFS.OID, e.OID)))
			h.commits.note(e.Path, cmp.Or(e.LFS.OID, e.OID), commit)
		}
	}
	if m := nextLink.FindStringSubmatch(strings.Join(resp.Header.Values("Link"), ",")); m != nil {
		if _, next, _ = strings.Cut(m[1], "?"); next == "" {
			return nil, "", objects.ErrStuck
		}
	}
	return keys, next, nil
}

func (h *hub) Head(ctx context.Context, key string) (objects.Key, error) {
	resp, err := h.send(ctx, http.MethodHead, h.fileURL(h.revision, key), 0, backend.WholeFile)
	if err != nil {
		return objects.Key{}, err
	}
	resp.Body.Close()
	size := resp.ContentLength
	if describesLargeFile(resp) {
		if size, err = strconv.ParseInt(resp.Header.Get("X-Linked-Size"), 10, 64); err != nil {
			return objects.Key{}, objects.ErrGarbled
		}
	}
	h.commits.note(key, servedID(resp), servedCommit(resp))
	return keyOf(key, size, servedID(resp)), nil
}

// Get reads at a commit that had the version, so that a push in mid-sync changes nothing.
// It sends no If-Match, since that would follow a redirect to storage with other ETags.
func (h *hub) Get(ctx context.Context, key, id string, off, n int64) (*http.Response, string, error) {
	commit := h.commits.find(key, id)
	resp, err := h.send(ctx, http.MethodGet, h.fileURL(cmp.Or(commit, h.revision), key), off, n)
	if commit != "" && backend.Absent(err) { // a squash removes commits, and the branch may still have the file
		resp, err = h.send(ctx, http.MethodGet, h.fileURL(h.revision, key), off, n)
	}
	if err != nil {
		return nil, "", err
	}
	return resp, servedID(resp), nil
}

func (h *hub) fileURL(revision, key string) string {
	return h.files + revision + "/" + strings.ReplaceAll(url.PathEscape(key), "%2F", "/")
}

var errGated = fmt.Errorf("%w; the repository is gated: accept its terms on the Hub, and set HF_TOKEN to a token of that account", backend.ErrDenied)

func (h *hub) send(ctx context.Context, method, address string, off, n int64) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return nil, rest.TransportError(err)
	}
	req.Header.Set("Accept-Encoding", "identity")
	token := h.token.get()
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := h.client.Send(req, off, n)
	fromStorage := err == nil && resp.Request.URL.Host != req.URL.Host
	if fromStorage && resp.StatusCode < http.StatusMultipleChoices {
		h.denials.Store(0)
	}
	if err != nil || resp.StatusCode < http.StatusMultipleChoices || method == http.MethodHead && describesLargeFile(resp) {
		return resp, err
	}
	resp.Body.Close()
	r := backend.Refused(resp)
	switch code := resp.Header.Get("X-Error-Code"); {
	case (backend.Denied(r) || code == "RepoNotFound") && !fromStorage && h.token.renewedSince(token):
		return h.send(ctx, method, address, off, n) // a refusal is not billed
	case code == "GatedRepo":
		r.Fatal = errGated
	case code == "RevisionNotFound":
		r.Fatal = fmt.Errorf("%w; the repository has no such revision (write a slash in one as %%2F)", backend.ErrNotFound)
	case r.Status == http.StatusForbidden && fromStorage && h.denials.Add(1) <= denialsBorne:
		r.Fatal = nil
	case r.Status == http.StatusUnauthorized: // which is also the answer for a repository that does not exist
		r.Fatal = fmt.Errorf("%w; check the repository's name (a dataset's starts with datasets/), and HF_TOKEN if it is private", backend.ErrDenied)
	}
	return nil, r
}
