package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/repo"
	"mete/internal/seal"
)

func (h history) sealOf(name string) *seal.Last {
	h.Helper()
	release, err := h.state().list.Find(name)
	must(h, err)
	sealed, err := seal.ParseLast(h.read(string(release.Seal)))
	must(h, err)
	return sealed
}

// publishMounted publishes a folder as if a disk were mounted at disk/.
func (h history) publishMounted(o Options) {
	h.Helper()
	r := at(h.store)
	t, s, err := r.survey(h.Context(), o)
	must(h, err)
	t.subject.Mounts = []string{"disk/"}
	must(h, errors.Join(r.hash(h.Context(), t, o), r.create(h.Context(), s)))
	_, err = r.attempt(h.Context(), t, o)
	must(h, err)
}

func TestARepairChangesOnlyWhereBytesLie(t *testing.T) {
	t.Parallel()
	f := files{"big": large("a"), "disk/b\tc\r": "b", "\r": "c"}
	for _, lost := range []string{"nothing", fmt.Sprint("-", smallFile), ".seal", ".index"} {
		for _, c := range []struct{ rehash, isLast bool }{{true, true}, {false, true}, {true, false}} {
			store := newMemory()
			h := newHistory(t, store)
			o := h.options("a", f)
			o.ChunkSize, o.PieceSize = 1000, 7000
			for name := range f {
				must(t, os.Chtimes(o.Dir+"/"+name, time.Time{}, time.Unix(1e9, 0)))
			}
			h.publishMounted(o)
			was, own := h.sealOf("a"), maps.Clone(store.objects)
			if !c.isLast {
				later := h.options("later", f)
				later.ChunkSize, later.PieceSize = 4096, 8192
				must(t, publishing(later)(t.Context(), at(store)))
			}
			cut := h.state().list.Cut
			maps.DeleteFunc(store.objects, func(key string, _ []byte) bool { return own[key] != nil && strings.HasSuffix(key, lost) })
			faketime.Test(t, func(t *testing.T) {
				must(t, publishing(Options{Dir: f.write(t), Name: "a", Rehash: c.rehash})(t.Context(), at(store)))
			})
			now := h.sealOf("a")
			sameTime := func(a, b dataset.File) bool { return a.Mode.IsDir() || a.ModTime == b.ModTime }
			if !slices.EqualFunc(was.Files(), now.Files(), sameTime) || h.state().list.Cut != cut || now.PieceSize() != 7000 && (c.isLast || lost != ".seal") {
				t.Errorf("with %s lost and %+v, the files are %+v, in pieces of %d, and the cut is %+v", lost, c, now.Files(), now.PieceSize(), h.state().list.Cut)
			}
			if !c.isLast {
				if h.forget("later"); lost == ".seal" { // nothing says which disks the release had
					continue
				}
			}
			if err := publishing(h.options("b", files{"big": f["big"]}))(t.Context(), at(store)); err == nil || !strings.Contains(err.Error(), "no longer mounted") {
				t.Errorf("with %s lost and %+v, a folder whose disk is away gives %v", lost, c, err)
			}
			h.checkWhole()
		}
	}
}

// Each object in turn has rotted, and the store or a proxy refuses it.
func TestARepairUsesNothingThatItCouldNotRead(t *testing.T) {
	t.Parallel()
	f, d := files{"big": large("a"), "small": "small"}, dialects["gs"]
	for _, rotten := range []string{fmt.Sprint("-", smallFile), "-5", ".seal", ".index", ".catalog"} {
		for status, times := range map[int]int64{http.StatusNotFound: 1, http.StatusServiceUnavailable: 1000, http.StatusForbidden: 1000, http.StatusOK: 1000} {
			store := newMemory()
			h := newHistory(t, store)
			h.publish("a", f)
			var key string
			for k, data := range store.objects {
				if strings.HasSuffix(k, rotten) {
					key, data[0] = k, data[0]^1
				}
			}
			o := h.options("a", f)
			o.Rehash = true
			faketime.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				var refusals atomic.Int64
				err := publishing(o)(ctx, at(d.open(t, func(r *http.Request) *http.Response {
					if !strings.HasSuffix(r.URL.Path, key) || refusals.Add(1) > times {
						return d.from(store)(r)
					}
					resp := page(status, "x", r)
					resp.ContentLength = 2 // so it is cut off
					return resp
				})))
				if err != nil {
					t.Fatalf("with the status %d for %s: %v", status, rotten, err)
				}
			})
			h.publish("b", f)
			h.checkWhole()
		}
	}
}

// unnumber rewrites the current list as it was before lists had numbers.
func (h history) unnumber() {
	store, s := h.store.(*memory), h.state()
	delete(store.objects, string(s.List))
	s.list.Number = 0
	s.List = repo.MetaKey(repo.ListKind, s.Epoch, encode(s.list))
	store.objects[string(s.List)], store.objects[repo.PointerName] = encode(s.list), encode(s.Pointer)
}

func TestAPointerThatWasPutBackLosesNoLaterRelease(t *testing.T) {
	t.Parallel()
	for _, unnumbered := range []int{0, 1, 2} { // of the backup's list and the later one
		store := newMemory()
		cast := newCast(t, store, false)
		if unnumbered > 0 {
			cast.unnumber()
		}
		backup := store.clone()
		if cast.publish("later", files{"l": large("later")}); unnumbered > 1 {
			cast.unnumber()
		}
		later := string(cast.state().List)
		maps.Copy(store.objects, backup.objects)
		before := store.clone()
		for _, word := range []string{"forget old", "forget new", "publish new", "repair old"} {
			err := cast.commands[word](t.Context(), at(store))
			if before.objects[probeName] = store.objects[probeName]; err == nil || !strings.Contains(err.Error(), later) || !maps.EqualFunc(before.objects, store.objects, bytes.Equal) {
				t.Errorf("%s, with %d lists unnumbered: %v", word, unnumbered, err)
			}
		}
		delete(store.objects, later)
		cast.forget("old")
		cast.checkWhole()
		cast.checkTidy()
	}
}

// The backup is taken just before a command writes the list that changes the releases, and is copied back once the command has finished.
func TestAPointerFromJustBeforeACommandTookEffectIsRefused(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"publish new", "forget old"} {
		store := newMemory()
		cast := newCast(t, store, false)
		var backup *memory
		before := cast.summary()
		must(t, cast.commands[word](t.Context(), at(hooked{store, func(c call, do func() error) error {
			if c.op == "create" && strings.HasSuffix(c.key, repo.ListKind) && cast.summary() == before {
				store.mu.Lock()
				backup = store.clone()
				store.mu.Unlock()
			}
			return do()
		}})))
		restored := store.clone()
		maps.Copy(restored.objects, backup.objects)
		for _, next := range []string{"publish new", "forget old", "repair old"} {
			if err := cast.commands[next](t.Context(), at(restored.clone())); err == nil || !strings.Contains(err.Error(), string(cast.state().List)) {
				t.Errorf("%s, with the pointer from within %s: %v", next, word, err)
			}
		}
	}
}

func TestAForgetDeletesWhatIsUnusedWhateverItsName(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]error{"new": nil, "never": repo.ErrNoRelease} {
		h := newHistory(t, newMemory())
		h.publish("base", files{"b": "base"})
		_, _ = stopAt(h, createsData, 2).Publish(t.Context(), h.options("new", files{"a": large("a"), "b": large("b")}))
		deletesData := func(c call) bool { return c.op == "delete" && strings.HasPrefix(c.key, "data/") }
		if _, err := stopAt(h, deletesData, 1).Forget(t.Context(), "new"); err == nil || len(h.dataKeys()) != 2 {
			t.Fatalf("it was not stopped: %v", err)
		} else if _, err := at(h.store).Forget(t.Context(), name); !errors.Is(err, want) {
			t.Errorf("forgetting %s gives %v", name, err)
		}
		h.checkTidy()
		h.publish("new", files{"other": "content"})
		h.checkWhole()
	}
}

func TestAReleaseIsHeldToTheLimitsOfNodes(t *testing.T) {
	t.Parallel()
	store := newMemory()
	h := newHistory(t, store)
	o := h.options("a", files{"big": strings.Repeat("0", 9<<20)})
	for _, cut := range []repo.Cut{{PieceSize: 16e6}, {ChunkSize: 16 << 20}, {ChunkSize: 2, PieceSize: 2}} {
		o.ChunkSize, o.PieceSize = cut.ChunkSize, cut.PieceSize
		if err := publishing(o)(t.Context(), at(store)); err == nil || !strings.Contains(err.Error(), "nodes would refuse") || len(store.objects) > 0 {
			t.Fatalf("%+v gives %v", cut, err)
		}
	}
	for _, size := range []int{16e6, 4e6} { // the second is for the name that is now listed
		o.ChunkSize, o.PieceSize, o.OwnMemoryLimit = 0, size, size > dataset.HugePiece
		if must(t, publishing(o)(t.Context(), at(store))); h.sealOf("a").PieceSize() != size || h.state().list.Cut.PieceSize != size {
			t.Errorf("the pieces have %d bytes, and not %d", h.sealOf("a").PieceSize(), size)
		}
	}
	h.checkWhole()
}
