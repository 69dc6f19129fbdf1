package publish

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/digest"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/seal"
	"mete/internal/source/sourcetest"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // each small publish throws megabytes away, and collecting them took half of the time
	debug.SetMemoryLimit(1 << 30)
	sourcetest.Main(m)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// files has the bytes of a release, by name.
type files map[string]string

func noise(seed string, size int) string {
	b := make([]byte, size)
	rand.NewChaCha8(digest.SumOf([]byte(seed))).Read(b)
	return string(b)
}

// large returns bytes that get an object of their own.
func large(seed string) string { return noise(seed, smallFile) }

func (f files) with(more files) files {
	all := maps.Clone(f)
	maps.Copy(all, more)
	return all
}

// write makes a folder of the files.
func (f files) write(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "data")
	for name, data := range f {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(data), 0o644))
	}
	return dir
}

func at(store storage.Store) *Repository {
	return &Repository{Store: store, Log: slog.New(slog.DiscardHandler), Now: time.Now}
}

// A history publishes to one store, and remembers what each name stands for.
type history struct {
	testing.TB
	store storage.Store
	known map[string]files
}

func newHistory(t testing.TB, store storage.Store) history {
	return history{t, store, map[string]files{}}
}

// options writes a release's folder.
func (h history) options(name string, f files) Options {
	h.known[name] = f
	return Options{Dir: f.write(h), Name: name, Peers: 1}
}

func (h history) publish(name string, f files) Result {
	h.Helper()
	result, err := at(h.store).Publish(h.Context(), h.options(name, f))
	must(h, err)
	return result
}

func (h history) forget(name string) int64 {
	h.Helper()
	freed, err := at(h.store).Forget(h.Context(), name)
	must(h, err)
	return freed
}

func (h history) state() *state {
	h.Helper()
	s, err := at(h.store).loadOrEmpty(h.Context())
	must(h, err)
	return s
}

// summary names the listed releases in order, with a star after the current one.
func (h history) summary() string {
	h.Helper()
	s := h.state()
	var names []string
	for _, r := range s.list.Releases {
		if s.Current != nil && *s.Current == r {
			r.Name += "*"
		}
		names = append(names, r.Name)
	}
	return strings.Join(names, " ")
}

func (h history) read(key string) []byte {
	h.Helper()
	b, _, err := h.store.Read(h.Context(), key)
	if err != nil {
		h.Fatalf("a listed release needs %s: %v", key, err)
	}
	return b
}

// checkWhole requires every listed release to have the right bytes, both by its seal and by its index.
func (h history) checkWhole() {
	h.Helper()
	s, read := h.state(), map[string][]byte{}
	for _, pointed := range s.Named() {
		if !slices.Contains(s.list.Releases, *pointed) {
			h.Fatalf("the pointer names %s, which is not listed so", pointed.Name)
		}
	}
	for _, r := range s.list.Releases {
		bySeal, byIndex := files{}, files{}
		cut := func(key string, offset, size int64) string {
			if size == 0 {
				return ""
			}
			if read[key] == nil {
				read[key] = h.read(key)
			}
			return string(read[key][offset:][:size])
		}
		sealed, err := seal.ParseLast(h.read(string(r.Seal)))
		must(h, err)
		for _, f := range sealed.Files() {
			if place, _ := repo.ParsePlace(f.Object, f.Size); f.Mode.IsRegular() {
				bySeal[f.Name] = cut(string(place.Key), place.Offset, f.Size)
			}
		}
		z, err := gzip.NewReader(bytes.NewReader(h.read(string(r.Index))))
		must(h, err)
		text, err := io.ReadAll(z)
		must(h, err)
		for line := range strings.Lines(string(text)) {
			if field := strings.Split(strings.TrimSuffix(line, "\n"), "\t"); field[0] == "f" {
				size, _ := strconv.ParseInt(field[3], 10, 64)
				offset, _ := strconv.ParseInt(field[5], 10, 64)
				byIndex[unescaper.Replace(field[6])] = cut(field[4], offset, size)
			}
		}
		if want := h.known[r.Name]; !maps.Equal(bySeal, want) || !maps.Equal(byIndex, want) {
			h.Fatalf("%s has other files than were published", r.Name)
		}
	}
}

func (h history) objects() map[string]storage.Object {
	h.Helper()
	objects, err := at(h.store).listObjects(h.Context())
	must(h, err)
	return objects
}

// checkTidy requires the store to have no object that the state does not lead to.
func (h history) checkTidy() {
	h.Helper()
	s, used := h.state(), usage{read: map[repo.Key]bool{}, places: places{}}
	must(h, at(h.store).addUsage(h.Context(), s, &used))
	for key, o := range h.objects() {
		if key != repo.PointerName && key != probeName && key != reserveName && o.TempOf != probeName && !s.metaKeys()[repo.Key(key)] && used.places[repo.Key(key)] == nil {
			h.Fatalf("%s is left, and nothing uses it", key)
		}
	}
}

// A memory is a Store as S3 would be.
type memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	// ignores is "create" or "replace" for a store that ignores that kind of condition.
	ignores string
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}} }

func (m *memory) clone() *memory { return &memory{objects: maps.Clone(m.objects)} }

func versionOf(data []byte) string { return digest.SumOf(data).String() }

func (m *memory) Read(_ context.Context, key string) ([]byte, string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, ok := m.objects[key]
	if !ok {
		return nil, "", storage.ErrAbsent
	}
	return data, versionOf(data), nil
}

func (m *memory) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	data, _, err := m.Read(ctx, key)
	return io.NopCloser(bytes.NewReader(data)), err
}

func (m *memory) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	return m.Swap(ctx, key, "", data)
}

func (m *memory) Swap(_ context.Context, key, version string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	old, exists := m.objects[key]
	if version == "" && exists && m.ignores != "create" || version != "" && (!exists || versionOf(old) != version) && m.ignores != "replace" {
		return storage.ErrCondition
	}
	m.objects[key] = data
	return nil
}

func (m *memory) List(_ context.Context, visit func(storage.Object) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, data := range m.objects {
		if err := visit(storage.Object{Key: key, Size: int64(len(data))}); err != nil {
			return err
		}
	}
	return nil
}

func (m *memory) Delete(_ context.Context, key string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, key)
	return nil
}

// A call is one operation on a store or a disk.
type call struct {
	op   string // read, list, or any other for a write
	key  string
	also string // a second name that it writes
}

func (c call) String() string { return fmt.Sprint(c.op, " ", c.key, " ", c.also) }

// A hooked store has around make each call.
type hooked struct {
	storage.Store
	around func(c call, do func() error) error
}

func (h hooked) Read(ctx context.Context, key string) (data []byte, version string, err error) {
	err = h.around(call{op: "read", key: key}, func() (err error) {
		data, version, err = h.Store.Read(ctx, key)
		return err
	})
	return data, version, err
}

func (h hooked) Open(ctx context.Context, key string) (body io.ReadCloser, err error) {
	err = h.around(call{op: "read", key: key}, func() (err error) {
		body, err = h.Store.Open(ctx, key)
		return err
	})
	return body, err
}

func (h hooked) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	return h.around(call{op: "create", key: key}, func() error { return h.Store.Create(ctx, key, size, body) })
}

func (h hooked) Swap(ctx context.Context, key, version string, data []byte) error {
	return h.around(call{op: "swap", key: key}, func() error { return h.Store.Swap(ctx, key, version, data) })
}

func (h hooked) List(ctx context.Context, visit func(storage.Object) error) error {
	return h.around(call{op: "list"}, func() error { return h.Store.List(ctx, visit) })
}

func (h hooked) Delete(ctx context.Context, key string) error {
	return h.around(call{op: "delete", key: key}, func() error { return h.Store.Delete(ctx, key) })
}
