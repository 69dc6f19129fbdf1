package vault

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"mete/internal/dataset"
)

// linkedTree serves a folder that has links of every kind, beside one that is no part of the dataset.
func linkedTree(t *testing.T) (get func(path string) *httptest.ResponseRecorder, data Data, outside string) {
	top := t.TempDir()
	root, outside := top+"/root", top+"/root-private"
	err := errors.Join(os.MkdirAll(root+"/team", 0o700), os.Chmod(root+"/team", 0o750), os.Mkdir(outside, 0o700),
		os.WriteFile(root+"/team/f", []byte("data"), 0o600), os.WriteFile(outside+"/.key", []byte("secret"), 0o600), os.Symlink(root, top+"/given"))
	for name, target := range map[string]string{"absolute": outside + "/.key", "up": "../root-private", "chain": "up/.key", "dangling": "/no/such/file", "within": root + "/team/f"} {
		err = errors.Join(err, os.Symlink(target, root+"/"+name))
	}
	data, errData := OnDisk(top + "/given")
	v, errVault := New(Config{Data: data})
	if err := errors.Join(err, errData, errVault); err != nil {
		t.Fatal(err)
	}
	return func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		v.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w
	}, data, outside
}

func TestNothingOutsideTheFolderIsServed(t *testing.T) {
	t.Parallel()
	get, _, _ := linkedTree(t)
	for path, want := range map[string]int{"/absolute": 404, "/up/": 404, "/up/.key": 404, "/chain": 404, "/within": 200, "/team/f": 200} {
		if w := get(path); w.Code != want {
			t.Errorf("%s: %d %s", path, w.Code, w.Body)
		}
	}
}

func TestAListingHasEveryLinkAndTheModesOfFolders(t *testing.T) {
	t.Parallel()
	get, data, outside := linkedTree(t)
	var entries []entry
	if err := json.Unmarshal(get("/").Body.Bytes(), &entries); err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	for _, e := range entries {
		got[string(e.Name)] = e.Type + " " + e.Mode + e.Target
	}
	want := map[string]string{"absolute": "link " + outside + "/.key", "up": "link ../root-private", "chain": "link up/.key",
		"dangling": "link /no/such/file", "within": "file 600", "team": "directory 750"}
	if !maps.Equal(got, want) {
		t.Errorf("listed %q, want %q", got, want)
	}
	files, err := Files(data)
	if team, _ := dataset.Find(files, "team"); err != nil || len(files) != len(want)+1 || team.Mode != fs.ModeDir|0o750 {
		t.Errorf("Files are %+v, %v", files, err)
	}
}

func TestASingleFileMayBeALinkButItsSealLeadsNowhereElse(t *testing.T) {
	t.Parallel()
	for target, served := range map[string]bool{"v1.seal": true, "private": false} {
		folder, other := t.TempDir(), t.TempDir()
		err := errors.Join(os.WriteFile(other+"/v1", nil, 0o600), os.WriteFile(other+"/"+target, nil, 0o600),
			os.Symlink(other+"/v1", folder+"/latest"), os.Symlink(other+"/"+target, folder+"/latest.seal"))
		data, errData := OnDisk(folder + "/latest")
		if err := errors.Join(err, errData); err != nil {
			t.Fatal(err)
		}
		for name, want := range map[string]bool{"latest": true, "latest.seal": served} {
			if o, err := data.Open(name); (err == nil) != want {
				t.Errorf("%s, with a seal that leads to %s: %v", name, target, err)
			} else if err == nil {
				o.Close()
			}
		}
	}
}
