package hf_test

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestMain(m *testing.M) { Main(m) }

func gitSum(data []byte) dataset.Checksum {
	sum := sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(data), data))
	return dataset.NewChecksum(dataset.GitSHA1(int64(len(data))), fmt.Sprintf("%x", sum))
}

// mockHub keeps all files in Git, or else all in storage at another origin.
func mockHub(large bool) Mock {
	return Mock{
		Store: func(t *testing.T, s *Objects, endpoint string) Store {
			st := s.Store("hf://org/repo@v1/", source.Options{Endpoint: endpoint, CredentialsFile: TempFile(t, Secret+"\r\n"), Dial: OnlyLoopback(t)})
			st.Mkdir, st.Digests, st.Sum = nil, large, gitSum
			st.Bare = true // Bare spares files, as the listing is one page however long
			return st
		},
		Handler: func(t *testing.T, s *Objects) http.Handler {
			storage := Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") != "" || r.Method != "GET" {
					t.Errorf("the storage got a %s with %v", r.Method, r.Header)
				}
				o, _ := s.Get(r.FormValue("name"))
				w.Header().Set("ETag", `"its-own"`)
				s.Serve(w, r, o)
			}))
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				folder, listing := strings.CutPrefix(r.URL.Path+"/", "/api/models/org/repo/tree/v1/")
				switch o, found := s.Get(strings.TrimPrefix(r.URL.Path, "/org/repo/resolve/v1/")); {
				case r.Header.Get("Authorization") != "Bearer "+Secret:
					w.WriteHeader(401)
				case listing && r.FormValue("recursive") == "true":
					page, next := s.Page(folder, r.FormValue("cursor"))
					list(w, page, next, large)
				case !found:
					w.WriteHeader(404)
				case large:
					w.Header().Set("X-Linked-Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(o.Data)))
					w.Header().Set("X-Linked-Size", fmt.Sprint(len(o.Data)))
					http.Redirect(w, r, storage+"?name="+url.QueryEscape(o.Name), http.StatusFound)
				case r.URL.RawQuery == "":
					http.Redirect(w, r, r.URL.EscapedPath()+"?cached", http.StatusTemporaryRedirect)
				default:
					w.Header().Set("ETag", `W/"`+gitSum(o.Data).Sum()+`"`)
					s.Serve(w, r, o)
				}
			})
		},
	}
}

func list(w http.ResponseWriter, page []Object, next string, large bool) {
	entries := []map[string]any{{"type": "directory", "path": "folder"}}
	for _, o := range page {
		e := map[string]any{"type": "file", "path": o.Name, "size": len(o.Data), "oid": gitSum(o.Data).Sum()}
		if large {
			e["lfs"] = map[string]any{"oid": fmt.Sprintf("%x", sha256.Sum256(o.Data))}
		}
		entries = append(entries, e)
	}
	if next != "" { // with another host, as a mirror leaves it
		w.Header().Set("Link", `<http://127.0.0.1:1/api?recursive=true&cursor=`+url.QueryEscape(next)+`>; rel="next"`)
	}
	json.NewEncoder(w).Encode(entries)
}

func TestLargeFiles(t *testing.T) {
	t.Parallel()
	mockHub(true).Suite(t)
}

func TestFilesInGit(t *testing.T) {
	t.Parallel()
	mockHub(false).Suite(t)
}

func TestURLs(t *testing.T) {
	t.Parallel()
	asked := make(chan string, 1)
	o := source.Options{Dial: OnlyLoopback(t), Endpoint: Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/revision/") {
			http.Error(w, "this mirror names no commits", 404)
			return
		}
		asked <- r.URL.EscapedPath()
		w.WriteHeader(404)
	})) + "/mirror/"}
	for location, want := range map[string]string{
		"o/r":                      "api/models/o/r/tree/main",
		"o/r@v1.0":                 "api/models/o/r/tree/v1.0",
		"datasets/o/r@a%2Fb/x/y/":  "api/datasets/o/r/tree/a%2Fb/x%2Fy",
		"o/r@refs/pr/3/a b/c@d":    "o/r/resolve/refs%2Fpr%2F3/a%20b/c@d",
		"datasets/o/r/100%.tar.gz": "datasets/o/r/resolve/main/100%25.tar.gz",
	} {
		if _, err := MustNew(t, "hf://"+location, o).List(t.Context()); !errors.Is(err, source.ErrNotFound) {
			t.Fatalf("%s: %v", location, err)
		} else if got := <-asked; got != "/mirror/"+want {
			t.Errorf("%s asked for %s", location, got)
		}
	}
	for _, location := range []string{"", "o", "o/", "o/r@/", "o/r@%zz/", "o/r/../x", "ada:" + Secret + "@o/r/"} {
		if _, err := source.New(t.Context(), "hf://"+location, o); !errors.Is(err, source.ErrUnsupported) || strings.Contains(err.Error(), Secret) {
			t.Errorf("%s: %v", location, err)
		}
	}
}

func TestAdvice(t *testing.T) {
	t.Parallel()
	for want, h := range map[string]http.HandlerFunc{
		"is gated":          Canned(403, "", "X-Error-Code", "GatedRepo"),
		"accept its terms":  Canned(200, `[{"type":"file","path":"a","oid":"1","size":1,"lfs":{"oid":"****"}}]`),
		"no such revision":  Canned(404, "", "X-Error-Code", "RevisionNotFound"),
		"repository's name": Canned(401, ""),
		"same page":         Canned(200, "[]", "Link", `</?cursor=1>; rel="next"`),
		"not a usable path": Canned(200, `[{"type":"file","path":"../a","oid":"1","size":1}]`),
		"no version":        Canned(200, `[{"type":"file","path":"a","size":1}]`),
	} {
		if _, err := mockHub(true).At(t, "", h).List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
}

func TestOnlyALastingDenialByTheStorageIsFinal(t *testing.T) {
	t.Parallel()
	src := mockHub(true).At(t, "", Canned(302, "", "Location", Listen(t, Canned(403, ""))))
	for n := range 1000 {
		if _, err := src.Open(t.Context(), dataset.File{Name: "a", Size: 1}, 0, 1); source.Fatal(err) {
			if n == 0 {
				t.Errorf("one denial is final: %v", err)
			}
			return
		}
	}
	t.Error("it is asked for ever")
}

func TestTheTokenIsFoundWhereTheHubsClientFindsIt(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	st := mockHub(false).Start(t)
	st.Put("a", []byte("data"))
	st.Options.CredentialsFile = ""
	saved := filepath.Join(t.TempDir(), "token")
	os.Setenv("HF_TOKEN_PATH", saved)
	src := MustNew(t, st.URL+"a", st.Options)
	for _, token := range []string{"lapsed", Secret} { // the login comes after the start, and is then renewed
		Must(t, os.WriteFile(saved, []byte(token), 0o600))
		if _, err := src.List(t.Context()); errors.Is(err, source.ErrDenied) != (token != Secret) {
			t.Errorf("with %s saved: %v", token, err)
		}
	}
	Must(t, os.WriteFile(saved, []byte("lapsed"), 0o600))
	for _, tokens := range [][2]string{{"", Secret}, {Secret, "lapsed"}} {
		os.Setenv("HF_TOKEN", tokens[0])
		os.Setenv("HUGGING_FACE_HUB_TOKEN", tokens[1])
		MustList(t, MustNew(t, st.URL+"a", st.Options))
	}
}
