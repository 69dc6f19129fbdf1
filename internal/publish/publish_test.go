package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/repo"
	"mete/internal/seal"
	"mete/internal/tripwire"
)

func many(seed string, count, size int) files {
	f := files{}
	for i := range count {
		f[fmt.Sprintf("many/%04d", i)] = noise(fmt.Sprint(seed, i), size)
	}
	return f
}

func (h history) dataKeys() (keys []string) {
	for key := range h.objects() {
		if strings.HasPrefix(key, "data/") {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func TestOnlyWhatTheRepositoryLacksIsUploaded(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	first := many("a", 100, 500).with(files{"big": large("a")})
	for i, c := range []struct {
		what     string
		files    files
		uploaded int64
	}{
		{"the first", first, 50_000 + smallFile},
		{"no change", first, 0},
		{"copies", first.with(files{"copy": large("a"), "twin": first["many/0007"]}), 0},
		{"one content under two names", first.with(files{"x": "new", "y": "new"}), 3},
		{"all new", many("b", 100, 500), 50_000},
		{"the first again, which only older releases have", first, 0},
	} {
		if got := h.publish(fmt.Sprint("r", i), c.files).Uploaded; got != c.uploaded {
			t.Errorf("%s: %d bytes were uploaded, want %d", c.what, got, c.uploaded)
		}
	}
	if h.checkWhole(); len(h.dataKeys()) != 4 {
		t.Errorf("the objects are %q", h.dataKeys())
	}
}

func TestCatalogsAreJoined(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	for i := range mostCatalogs + 2 {
		h.publish(fmt.Sprint("r", i), files{"n": fmt.Sprint(i)})
	}
	if got := h.publish("again", files{"first": "0", "last": fmt.Sprint(mostCatalogs)}); got.Uploaded != 0 || len(h.state().list.Catalogs) != 2 {
		t.Errorf("%d bytes were uploaded, and the catalogs are %v", got.Uploaded, h.state().list.Catalogs)
	}
	h.checkWhole()
}

func TestNoSmallFileIsBilledMoreChunksThanItHas(t *testing.T) {
	t.Parallel()
	for _, chunk := range []int64{1, 1000, 10_000, 1 << 20} {
		b, rng, end := bundle{chunk: chunk}, rand.New(rand.NewPCG(1, 2)), int64(0)
		for b.size < bundleSize {
			b.add(member{size: 1 + rng.Int64N(1<<rng.IntN(17))})
		}
		slices.SortFunc(b.members, func(a, b member) int { return int(a.offset - b.offset) })
		for _, m := range b.members {
			for at := int64(0); at < m.size; at += max(chunk, 500) {
				if m.offset < end || (m.offset+at)/chunk != (m.offset+min(at+chunk, m.size)-1)/chunk {
					t.Fatalf("with chunks of %d, %d bytes lie at %d, after a file that ends at %d", chunk, m.size, m.offset, end)
				}
			}
			end = m.offset + m.size
		}
		if end != b.size || b.size > b.payload*11/10 {
			t.Errorf("with chunks of %d, a bundle of %d bytes has %d of files, which end at %d", chunk, b.size, b.payload, end)
		}
	}
}

func TestTheRepositoryRemembersItsCut(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	f := files{"big": noise("big", 1<<20), "a": noise("a", 700), "b": noise("b", 700)}
	for i, c := range []struct {
		given    Options
		want     repo.Cut
		uploaded int64
	}{
		{Options{Peers: 2, ChunkSize: 2000}, repo.Cut{Peers: 2, ChunkSize: 2000, PieceSize: 16_000}, 1<<20 + 1400},
		{Options{}, repo.Cut{Peers: 2, ChunkSize: 2000, PieceSize: 16_000}, 0},
		{Options{Peers: 3}, repo.Cut{Peers: 3, ChunkSize: 2000, PieceSize: 16_000}, 0},
		{Options{Peers: 16}, repo.Cut{Peers: 16, ChunkSize: 2000, PieceSize: 2000}, 0},
		{Options{ChunkSize: 1000}, repo.Cut{Peers: 16, ChunkSize: 1000, PieceSize: 2000}, 700}, // b would lie in two chunks
	} {
		o := h.options(fmt.Sprint("r", i), f)
		o.Peers, o.ChunkSize = c.given.Peers, c.given.ChunkSize
		result, err := at(h.store).Publish(t.Context(), o)
		if got := h.state().list.Cut; err != nil || got != c.want || result.Uploaded != c.uploaded {
			t.Errorf("with %+v: the cut is %+v, %d bytes were uploaded, and the error is %v", c.given, got, result.Uploaded, err)
		}
	}
	h.checkWhole()
}

func TestABundleThatIsMostlyForgottenGoesInTheEnd(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	all := many("a", 100, 500)
	few := files{"kept": all["many/0050"]}
	h.publish("all", all)
	if h.publish("few", few).Uploaded != 0 {
		t.Error("a bundle that a release uses whole was not used")
	}
	h.forget("all")
	h.publish("later", few)
	h.forget("few")
	if h.checkWhole(); len(h.dataKeys()) != 1 || repo.Key(h.dataKeys()[0]).Size() != 500 {
		t.Errorf("the objects are %q", h.dataKeys())
	}
}

func TestANameIsNeverGivenToOtherContent(t *testing.T) {
	t.Parallel()
	for what, c := range map[string]struct {
		edit func(dir string) error
		same bool
	}{
		"a time":          {func(dir string) error { return os.Chtimes(dir+"/d/a", time.Time{}, time.Unix(1e9, 0)) }, true},
		"bytes":           {func(dir string) error { return os.WriteFile(dir+"/d/a", []byte("b"), 0) }, false},
		"a file's mode":   {func(dir string) error { return os.Chmod(dir+"/d/a", 0o755) }, false},
		"a folder's mode": {func(dir string) error { return os.Chmod(dir+"/d", 0o700) }, false},
		"the top's mode":  {func(dir string) error { return os.Chmod(dir, 0o700) }, false},
		"a link":          {func(dir string) error { return os.Symlink("d/a", dir+"/l") }, false},
		"an empty folder": {func(dir string) error { return os.Mkdir(dir+"/e", 0o755) }, false},
	} {
		for _, forgotten := range []bool{false, true} {
			store := newMemory()
			h := newHistory(t, store)
			h.publish("a", files{"d/a": "a"})
			if h.publish("b", files{"b": "b"}); forgotten {
				h.forget("a")
			}
			o, before := h.options("a", files{"d/a": "a"}), store.clone()
			must(t, c.edit(o.Dir))
			result, err := at(store).Publish(t.Context(), o)
			before.objects[probeName] = store.objects[probeName]
			if (err == nil) != c.same || c.same != result.Current || !c.same && !maps.EqualFunc(before.objects, store.objects, bytes.Equal) {
				t.Errorf("after a change of %s, with the name forgotten %t: %v", what, forgotten, err)
			}
		}
	}
}

func TestEachMoveRaisesTheSerial(t *testing.T) {
	t.Parallel()
	h, clock := newHistory(t, newMemory()), int64(0)
	r := at(h.store)
	r.Now = func() time.Time { return time.UnixMilli(clock) }
	quietly := h.options("b", files{"b": "b"})
	quietly.NoSwitch = true
	rollOut := func(ctx context.Context, r *Repository) error { _, err := r.Point(ctx, "b", "n*"); return err }
	for i, c := range []struct {
		clock   int64
		command command
		want    string
	}{
		{5000, publishing(h.options("a", files{"a": "a"})), "5000 a"},
		{6000, publishing(quietly), "5000 a"},
		{1000, rollOut, "5001 a b"},
		{1000, forgetting("a"), "refused"},
		{1000, forgetting("b"), "refused"},
		{1000, pointing("a"), "5002 a"},
		{7000, rollOut, "7000 a b"},
		{7000, pointing("b"), "7001 b"},
		{7000, rollOut, "refused"},
		{8000, forgetting("a"), "7001 b"},
		{8000, pointing("a"), "refused"},
		{8000, forgetting("never"), "refused"},
	} {
		clock = c.clock
		got := "refused"
		if c.command(t.Context(), r) == nil {
			got = fmt.Sprint(h.state().Serial)
			for _, release := range h.state().Named() {
				got += " " + release.Name
			}
		}
		if got != c.want {
			t.Errorf("step %d gives %q, want %q", i, got, c.want)
		}
	}
}

// stopAt returns a store on which the nth call that matches fails, as do all after it. The calls before it finish first,
// because the failure cancels every upload that is under way.
func stopAt(h history, matches func(call) bool, n int64) *Repository {
	var (
		oneAtATime sync.Mutex
		seen       int64
	)
	return at(hooked{h.store, func(c call, do func() error) error {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		if matches(c) {
			seen++
		}
		if seen >= n {
			return errors.New("killed")
		}
		return do()
	}})
}

func createsData(c call) bool { return c.op == "create" && strings.HasPrefix(c.key, "data/") }

func TestAKilledPublishResumesEvenAfterAForget(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	h.publish("old", files{"o": "old"})
	h.publish("base", files{"b": "base"})
	f := files{"a": large("a"), "b": large("b"), "c": large("c")}
	if _, err := stopAt(h, createsData, 3).Publish(t.Context(), h.options("new", f)); err == nil {
		t.Fatal("it was not stopped")
	}
	h.forget("old")
	if got := h.publish("new", f).Uploaded; got != smallFile || len(h.state().list.Unfinished) > 0 {
		t.Errorf("the second run uploaded %d bytes, and left %v", got, h.state().list.Unfinished)
	}
	h.checkWhole()
}

func TestAnUnfinishedReleaseCanBeForgottenAndKeepsNoName(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	h.publish("base", files{"b": "base"})
	_, _ = stopAt(h, createsData, 2).Publish(t.Context(), h.options("new", files{"a": large("a"), "b": large("b")}))
	if freed := h.forget("new"); freed < smallFile {
		t.Errorf("%d bytes were freed", freed)
	}
	h.checkTidy()
	h.publish("new", files{"other": "content"})
	h.checkWhole()
}

func TestAFileThatChangesAfterItWasReadIsNotPublished(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, smallFile, 3 << 20} {
		for _, newSize := range []int{size, size - 1} {
			h := newHistory(t, newMemory())
			o := h.options("a", files{"f": noise("before", size)})
			_, err := at(hooked{h.store, func(c call, do func() error) error {
				if c.key == repo.PointerName && c.op == "swap" {
					must(t, os.WriteFile(o.Dir+"/f", []byte(noise("after", newSize)), 0))
				}
				return do()
			}}).Publish(t.Context(), o)
			if !errors.Is(err, errChangedFile) || h.summary() != "" || len(h.dataKeys()) > 0 {
				t.Errorf("a file of %d bytes got %d others; the error is %v, and the objects are %q", size, newSize, err, h.dataKeys())
			}
		}
	}
}

func TestLostObjectsAreNotCountedOnAndCanBeRestored(t *testing.T) {
	t.Parallel()
	f := files{"big": large("a"), "small": "small"}
	for _, lost := range []string{fmt.Sprint("-", smallFile), "-5", ".seal", ".index", ".catalog"} {
		for _, name := range []string{"a", "b"} {
			store := newMemory()
			h := newHistory(t, store)
			h.publish("first", files{"f": ""})
			h.publish("a", f)
			h.forget("first") // so that a repair cannot use the same keys
			maps.DeleteFunc(store.objects, func(key string, _ []byte) bool { return strings.HasSuffix(key, lost) })
			if h.publish(name, f); name != "a" {
				h.forget("a")
			}
			h.checkWhole()
		}
	}
}

func TestRehashRepairsAnyDamagedObject(t *testing.T) {
	t.Parallel()
	f := files{"big": large("a"), "one": "first", "two": "second"}
	for damaged, uploaded := range map[string]int64{fmt.Sprint("-", smallFile): smallFile, "-11": 6, ".seal": 0, ".index": 0} {
		for _, cutShort := range []bool{false, true} {
			store := newMemory()
			h := newHistory(t, store)
			h.publish("a", f)
			for key, data := range store.objects {
				if last := len(data) - 1; strings.HasSuffix(key, damaged) && cutShort {
					store.objects[key] = data[:last]
				} else if strings.HasSuffix(key, damaged) {
					data[last] ^= 1
				}
			}
			o := h.options("a", f)
			o.Rehash = true
			if result, err := at(store).Publish(t.Context(), o); err != nil || result.Uploaded != uploaded && !cutShort {
				t.Errorf("with %s damaged, %d bytes were uploaded, and the error is %v", damaged, result.Uploaded, err)
			}
			h.publish("b", f)
			h.checkWhole()
		}
	}
}

func TestNothingIsDeletedWhileAnIndexCannotBeRead(t *testing.T) {
	t.Parallel()
	store := newMemory()
	h := newHistory(t, store)
	for _, name := range []string{"a", "b", "c"} {
		h.publish(name, files{"shared": large("shared"), name: large(name)})
	}
	index, before := string(h.state().list.Releases[1].Index), h.dataKeys()
	store.objects[index] = bytes.Repeat([]byte{0}, len(store.objects[index]))
	if _, err := at(store).Forget(t.Context(), "a"); !errors.Is(err, repo.ErrDamaged) || !slices.Equal(before, h.dataKeys()) {
		t.Fatalf("got %v, and the objects are %q", err, h.dataKeys())
	}
	h.forget("b")
	h.checkWhole()
	h.checkTidy()
}

func TestARepositoryThatANewerMeteHasWrittenToIsOnlyRead(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"publish new", "point old", "forget old"} {
		store := newMemory()
		cast := newCast(t, store, false)
		store.objects[repo.PointerName] = bytes.Replace(store.objects[repo.PointerName], []byte(`"seal"`), []byte(`"prints": "meta/x", "seal"`), 1)
		before := store.clone()
		if err := cast.commands[word](t.Context(), at(store)); err == nil || !strings.Contains(err.Error(), "upgrade") || !maps.EqualFunc(before.objects, store.objects, bytes.Equal) {
			t.Errorf("%s: %v", word, err)
		}
		cast.checkWhole()
	}
}

func TestPreviewNamesEachChangeAndWhatItCosts(t *testing.T) {
	t.Parallel()
	store := newMemory()
	h, big := newHistory(t, store), noise("big", 300_000)
	was := h.options("a", files{"big": big, "moves": large("m"), "gone/x": "x", "same": "same", "tool": "#!", "empty": ""})
	was.PieceSize = 10_000
	_, err := at(store).Publish(t.Context(), was)
	must(t, err)
	o := h.options("b", files{"big": big[:15_000] + "edit" + big[15_004:], "moved": large("m"), "new/y": "yy", "same": "same", "tool": "#!", "empty": ""})
	o.PieceSize = 10_000
	must(t, errors.Join(os.Chmod(o.Dir+"/tool", 0o755), os.Symlink("big", o.Dir+"/link"), os.Mkdir(o.Dir+"/hollow", 0o755)))
	before := store.clone()
	got, err := at(store).Preview(t.Context(), o)
	want := []Change{{"changed", "big", 300_000, 10_000}, {"removed", "gone/x", 1, 0}, {"added", "hollow/", 0, 0}, {"added", "link", 0, 0},
		{"added", "moved", smallFile, 0}, {"removed", "moves", smallFile, 0}, {"added", "new/y", 2, 2}, {"changed", "tool", 2, 0}}
	if err != nil || !slices.Equal(got.Changes, want) || got.Reads != 10_002 || got.Uploaded != 300_002 || got.Against != "a" {
		t.Errorf("got %+v, and the error %v", got, err)
	}
	if !maps.EqualFunc(before.objects, store.objects, bytes.Equal) {
		t.Error("it wrote to the store")
	}
}

func TestTheMemoSparesOnlyFilesThatNobodyCanHaveWritten(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newMemory())
	f := files{"kept": noise("kept", 100_000), "small": "small", "edited": "before", "mapped": "before"}
	o := h.options("a", f)
	file, err := os.Open(o.Dir + "/kept")
	must(t, err)
	defer file.Close()
	if !tripwire.TimesWillShow(int(file.Fd())) {
		t.Skip("change times prove nothing on this file system")
	}
	writer, err := os.OpenFile(o.Dir+"/mapped", os.O_RDWR, 0)
	must(t, err)
	mapped, err := unix.Mmap(int(writer.Fd()), 0, len("before"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, errors.Join(err, writer.Close()))
	defer unix.Munmap(mapped)
	copy(mapped, "before")             // so that the next write moves no time
	time.Sleep(200 * time.Millisecond) // a file that has only just changed does not go in the memo
	r := at(h.store)
	r.Memo = filepath.Join(t.TempDir(), "cache", "memo")
	_, err = r.Publish(t.Context(), o)
	must(t, err)

	info, err := os.Stat(o.Dir + "/edited")
	must(t, errors.Join(err, os.WriteFile(o.Dir+"/edited", []byte("after!"), 0)))
	must(t, os.Chtimes(o.Dir+"/edited", time.Time{}, info.ModTime()))
	copy(mapped, "after!")
	o.Name, h.known["b"] = "b", f.with(files{"edited": "after!", "mapped": "after!"})
	tree, s, err := r.survey(t.Context(), o)
	must(t, err)
	subject, spared := tree.subject, ""
	subject.ChunkSize, subject.PieceChunks = s.list.Cut.ChunkSize, s.list.Cut.PieceSize/s.list.Cut.ChunkSize
	subject.Spared = func(f dataset.File) { spared += f.Name + " " }
	_, err = seal.Hash(subject, func(f dataset.File) (io.ReadCloser, error) { return tree.folder.Open(t.Context(), f.Name) })
	must(t, err)
	second, err := r.Publish(t.Context(), o)
	if h.checkWhole(); err != nil || spared != "kept small " {
		t.Fatalf("the memo spares %q, and the error is %v", spared, err)
	}
	o.Name, r.Memo, h.known["c"] = "c", "", h.known["b"]
	if afresh, err := r.Publish(t.Context(), o); err != nil || afresh.Release.Seal != second.Release.Seal {
		t.Errorf("without the memo the seal is another, or there is the error %v", err)
	}
}

func TestAFolderThatChangesWhileItIsReadIsNotPublished(t *testing.T) {
	t.Parallel()
	for _, earlier := range []string{"", "other", "a"} {
		h, f := newHistory(t, newMemory()), files{"f": "same"}
		if earlier != "" {
			h.publish(earlier, f)
			h.publish("base", files{"b": "base"})
		}
		o, before := h.options("a", f), h.summary()
		_, err := at(hooked{h.store, func(c call, do func() error) error {
			if c.key == probeName { // which comes after the scan
				must(t, os.WriteFile(o.Dir+"/late", nil, 0o644))
			}
			return do()
		}}).Publish(t.Context(), o)
		if err == nil || !strings.Contains(err.Error(), "changed while") || h.summary() != before || len(h.state().list.Unfinished) > 0 {
			t.Errorf("after %q: the error is %v, and the releases are %q", earlier, err, h.summary())
		}
	}
}
