package resolve

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/source"
	"mete/internal/source/sourcetest"
)

// An openFileCache is nginx with an HTML index, which for a minute serves some files as they were.
type openFileCache struct {
	now, kept map[string]servedFile
	zone      time.Duration
}

// look returns an error that is errTookOld if the release has a version that the cache kept.
func (v openFileCache) look(t *testing.T, age time.Duration) (err error) {
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(age)))
		began := time.Now()
		src := sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "nginx")
			if f, ok := v.kept[r.URL.Path[1:]]; ok && time.Since(began) < time.Minute {
				f.serve(w, r)
			} else if f, ok := v.now[r.URL.Path[1:]]; ok {
				f.serve(w, r)
			} else if r.URL.Path != "/" {
				http.NotFound(w, r)
			} else {
				v.list(w)
			}
		})
		var terms Terms
		if _, ok := v.now[".hidden"]; ok {
			terms.Selection = named(t, "f\n.hidden\n")
		}
		var l Listing
		l, err = releaseOf(t.Context(), t, src, terms)
		for f := range l.Files.Values() {
			if now := v.now[f.Name]; err == nil && f.Version != fmt.Sprintf(`"%x-%x"`, now.written.Unix(), len(now.text)) {
				err = errTookOld
			}
		}
		if len(v.kept) == 0 && age > 10*time.Minute && time.Since(began) > time.Second {
			t.Errorf("a tree at rest took %v", time.Since(began))
		}
	})
	return err
}

var errTookOld = errors.New("the release has a file in its last version")

func (v openFileCache) list(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/html")
	fmt.Fprint(w, `<html><head><title>Index of /</title></head><body><h1>Index of /</h1><hr><pre><a href="../">../</a>`+"\r\n")
	for _, name := range slices.Sorted(maps.Keys(v.now)) {
		if f := v.now[name]; name[0] != '.' {
			fmt.Fprintf(w, "<a href=%q>%s</a>   %s %19d\r\n", name, name, f.written.Add(v.zone).Format("02-Jan-2006 15:04"), len(f.text))
		}
	}
	fmt.Fprint(w, "</pre><hr></body></html>")
}

type servedFiles = map[string]servedFile

func writtenAt(text string, later time.Duration) servedFile {
	return servedFile{text, lastUpload.Add(later)}
}

func TestAnOpenFileCacheDoesNotPassForATimeZone(t *testing.T) {
	t.Parallel()
	const days = 100 * time.Hour
	now := servedFiles{"f": current, "g": writtenAt("same", -days)}
	for name, c := range map[string]struct {
		vault openFileCache
		age   time.Duration
	}{
		"an hour older":                   {openFileCache{now, servedFiles{"f": writtenAt("old", -time.Hour)}, 0}, days},
		"withdrawn":                       {openFileCache{now, servedFiles{"f": writtenAt("bad", 3*time.Hour)}, 0}, days},
		"in a zone":                       {openFileCache{now, servedFiles{"f": writtenAt("old", -time.Hour)}, 2 * time.Hour}, days},
		"of the same minute":              {openFileCache{now, servedFiles{"f": writtenAt("older", -time.Second)}, 0}, days},
		"still empty":                     {openFileCache{now, servedFiles{"f": writtenAt("", -time.Second)}, 0}, days},
		"alone, of another size":          {openFileCache{servedFiles{"f": current}, servedFiles{"f": writtenAt("older", -time.Hour)}, 0}, days},
		"in a zone, as old as its offset": {openFileCache{servedFiles{"f": current}, nil, time.Hour}, time.Hour},
	} {
		if err := c.vault.look(t, c.age); err != nil && !errors.Is(err, source.ErrChanged) {
			t.Errorf("%s: %v", name, err)
		}
		c.vault.kept = nil
		if err := c.vault.look(t, c.age); err != nil {
			t.Errorf("%s, once the cache has let go: %v", name, err)
		}
	}
}

// lookAtNginx lists an nginx with no cache, whose folders each have one file. Their indexes give it a size, and add a zone to its time.
func lookAtNginx(t *testing.T, size int64, shownSize string, zones map[string]time.Duration) (err error) {
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(lastUpload.Add(100 * time.Hour)))
		_, err = releaseOf(t.Context(), t, sourcetest.InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			folder, name := path.Split(r.URL.Path)
			switch w.Header().Set("Server", "nginx"); name {
			case "f":
				sourcetest.AsNginx(w, int(size), lastUpload.Unix())
			case "":
				w.Header().Set("Content-Type", "text/html")
				fmt.Fprintf(w, `<html><head><title>Index of %s</title></head><body><h1>Index of %[1]s</h1><hr><pre><a href="../">../</a>`+"\r\n", folder)
				shown := lastUpload.Add(zones[folder]).Format("02-Jan-2006 15:04")
				if _, ok := zones[folder+"sub/"]; ok {
					fmt.Fprintf(w, "<a href=\"sub/\">sub/</a>   %s       -\r\n", shown)
				}
				fmt.Fprintf(w, "<a href=\"f\">f</a>   %s %7s\r\n</pre><hr></body></html>", shown, shownSize)
			default:
				http.NotFound(w, r)
			}
		}), Terms{})
	})
	return err
}

func TestAFileIsHeldToTheRoundedSizeInNginxsIndex(t *testing.T) {
	t.Parallel()
	for shown, fit := range map[string][2]int64{
		"9999": {9999, 9999}, "20K": {20<<10 - 512, 20<<10 + 511}, "3M": {5 << 19, 7<<19 - 1}, "2G": {3 << 29, 5<<29 - 1},
	} {
		for size, want := range map[int64]error{fit[0] - 1: source.ErrChanged, fit[0]: nil, fit[1]: nil, fit[1] + 1: source.ErrChanged} {
			if err := lookAtNginx(t, size, shown, nil); !errors.Is(err, want) {
				t.Errorf("%d bytes, shown as %s: %v", size, shown, err)
			}
		}
	}
}

func TestEachOfNginxsFoldersMayHaveItsOwnZone(t *testing.T) {
	t.Parallel()
	sourcetest.Must(t, lookAtNginx(t, 3, "3", map[string]time.Duration{"/sub/": 2 * time.Hour}))
}

// Each of these vaults answers every request just as one does whose files are the kept ones.
func TestAnOpenFileCacheIsFoundOutThoughTheIndexFitsIt(t *testing.T) {
	t.Parallel()
	for name, vault := range map[string]openFileCache{
		"hidden":              {now: servedFiles{"f": current, ".hidden": current}, kept: servedFiles{".hidden": writtenAt("older", -100*time.Hour)}},
		"one minute and size": {now: servedFiles{"f": current}, kept: servedFiles{"f": writtenAt("old", -time.Second)}},
		"all an hour older":   {now: servedFiles{"f": current}, kept: servedFiles{"f": writtenAt("old", -time.Hour)}},
	} {
		t.Run(name, func(t *testing.T) { knownbug.Expect(t, "open-file-cache-fits-index", vault.look(t, 100*time.Hour)) })
	}
}
