package vault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/seal"
)

const archive = "/" + GeneratedName

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newVault(t testing.TB, c Config) *Vault {
	t.Helper()
	v, err := New(c)
	must(t, err)
	t.Cleanup(func() { v.Close() })
	return v
}

// An answer is what a request got, and whether its connection was dropped.
type answer struct {
	*httptest.ResponseRecorder
	dropped bool
}

// ask sends a request whose password is the reader's name backwards. Its
// headers are names and values in turn.
func ask(ctx context.Context, v *Vault, method, path, reader string, headers ...string) (a answer) {
	r := httptest.NewRequestWithContext(ctx, method, path, nil)
	password := []byte(reader)
	slices.Reverse(password)
	r.SetBasicAuth(reader, string(password))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	a.ResponseRecorder = httptest.NewRecorder()
	defer func() {
		if p := recover(); p != nil && p != http.ErrAbortHandler {
			panic(p)
		} else {
			a.dropped = p != nil
		}
	}()
	v.ServeHTTP(a, r)
	return a
}

func get(t *testing.T, v *Vault, path, reader string, headers ...string) answer {
	return ask(t.Context(), v, "GET", path, reader, headers...)
}

func TestRangesAndTheirBills(t *testing.T) {
	const size = 300_050
	var mu sync.Mutex
	seen := map[string][]int64{}
	v := newVault(t, Config{Data: Generate(size, 1), ChunkSize: 100, OnRead: func(reader, _ string, chunk int64) {
		mu.Lock()
		defer mu.Unlock()
		seen[reader] = append(seen[reader], chunk)
	}})
	whole := get(t, v, archive, "whole").Body.Bytes()
	for i, c := range []struct {
		spec             string
		from, to, chunks int64
	}{
		{"0-0", 0, 1, 1}, {"0-99", 0, 100, 1}, {"99-100", 99, 101, 2}, {"17-", 17, size, 3001},
		{"-51", size - 51, size, 2}, {"300000-9223372036854775807", 300000, size, 1},
		{"300050-", 0, 0, 0}, {"5-4", 0, 0, 0}, {"0-1,5-6", 0, 0, 0}, {"-", 0, 0, 0}, {"-0", 0, 0, 0},
	} {
		reader := fmt.Sprint(i)
		a := get(t, v, archive, reader, "Range", "bytes="+c.spec)
		if billed := v.Bill().Readers[reader].Files[GeneratedName]; billed != c.chunks || int64(len(seen[reader])) != c.chunks {
			t.Errorf("%s: billed %d, and OnRead saw %d, want %d", c.spec, billed, len(seen[reader]), c.chunks)
		}
		if c.chunks == 0 && a.Code != 416 {
			t.Errorf("%s: status %d", c.spec, a.Code)
		}
		if c.chunks > 0 && (a.Code != 206 || !bytes.Equal(a.Body.Bytes(), whole[c.from:c.to]) || seen[reader][0] != c.from/100) {
			t.Errorf("%s: status %d, wrong bytes or wrong chunks", c.spec, a.Code)
		}
	}

	head := ask(t.Context(), v, "HEAD", archive, "free")
	stale := get(t, v, archive, "free", "If-Match", `"other"`)
	noSeal := get(t, v, archive+seal.Suffix, "free")
	var bill Bill
	must(t, json.Unmarshal(get(t, v, MeterPath, "free").Body.Bytes(), &bill))
	if head.Header().Get("Repr-Digest") != "" || stale.Code != 412 || noSeal.Code != 404 {
		t.Errorf("headers %v; statuses %d and %d", head.Header(), stale.Code, noSeal.Code)
	}
	if bill.Readers["free"].Chunks != 0 || bill.Readers["whole"].Chunks != 3001 || bill.Chunks != 6009 {
		t.Errorf("bill %+v", bill)
	}
}

func TestCredentials(t *testing.T) {
	data := Generate(1, 1)
	listed := newVault(t, Config{Data: data, Readers: map[string]string{"ab": "ba", "cd": "other"}})
	shared := newVault(t, Config{Data: data, Password: "ba"})
	for _, v := range []*Vault{listed, shared} {
		for reader, want := range map[string]int{"ab": 200, "cd": 401, "ef": 401, "": 401} {
			for _, path := range []string{archive, MeterPath} {
				if got := get(t, v, path, reader).Code; got != want {
					t.Errorf("%q got %d for %s, want %d", reader, got, path, want)
				}
			}
		}
	}
}

func TestThrottleIsPerReader(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		v := newVault(t, Config{Data: Generate(100_000, 1), ChunkSize: 10, Rate: 500})
		start := time.Now()
		var all sync.WaitGroup
		for reader, want := range map[string]time.Duration{"one": 20 * time.Second, "three": 60 * time.Second} {
			all.Go(func() {
				var own sync.WaitGroup
				for range want / (20 * time.Second) {
					own.Go(func() { get(t, v, archive, reader) })
				}
				own.Wait()
				if took := time.Since(start); (took - want).Abs() > 200*time.Millisecond {
					t.Errorf("%s took %v on the fake clock, want %v", reader, took, want)
				}
			})
		}
		all.Wait()
	})
}

func TestFaults(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			faults Faults
			took   time.Duration
		}{{Faults{Cut: 1}, 0}, {Faults{Hang: 1}, time.Hour}, {Faults{Refuse: 1}, 0}, {Faults{Cut: 1, Latency: time.Minute}, time.Minute}} {
			v := newVault(t, Config{Data: Generate(10_000, 1), ChunkSize: 100, Faults: c.faults})
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			start := time.Now()
			a := ask(ctx, v, "GET", archive, "r")
			cancel()
			sent := a.Body.Len()
			if c.faults.Refuse > 0 {
				if sent = 0; a.Code != 429 && a.Code != 503 || a.Header().Get("Retry-After") == "" {
					t.Errorf("refused with %d and %v", a.Code, a.Header())
				}
			} else if !a.dropped || sent == 10_000 {
				t.Errorf("%+v: the answer was whole", c.faults)
			}
			if billed := v.Bill().Chunks; billed != int64(sent+99)/100 || time.Since(start) != c.took {
				t.Errorf("%+v: billed %d for %d bytes, in %v", c.faults, billed, sent, time.Since(start))
			}
		}
	})
}

func TestOutage(t *testing.T) {
	var v *Vault
	v = newVault(t, Config{Data: Generate(1<<20, 1), OnRead: func(reader, _ string, _ int64) { v.SetOutage(reader == "unlucky") }})
	if !get(t, v, archive, "unlucky").dropped || get(t, v, archive, "r").Code != 503 {
		t.Error("the vault served during an outage")
	}
	if v.SetOutage(false); get(t, v, archive, "r").Body.Len() != 1<<20 {
		t.Error("the outage did not end")
	}
}

func TestForgeryIsPerReader(t *testing.T) {
	v := newVault(t, Config{Data: Generate(1000, 1), ChunkSize: 100, Forge: func(reader, _ string, chunk int64, data []byte) {
		if reader == "liar" && chunk == 3 {
			data[99] ^= 1
		}
	}})
	forged := get(t, v, archive, "liar", "Range", "bytes=350-").Body.Bytes()
	forged[49] ^= 1
	if !bytes.Equal(forged, get(t, v, archive, "honest").Body.Bytes()[350:]) {
		t.Error("the views should differ in byte 399 alone")
	}
}

func TestGeneratedData(t *testing.T) {
	config := Config{Data: Generate(100_000_000, 1)}
	files, err := Files(config.Data)
	must(t, err)
	sum, err := Sum(config.Data, files[0])
	// Vaults of different builds and machines must agree.
	if got := fmt.Sprintf("%x", sum); err != nil || got != "4e2bea6347a8e5b5df35da81fb11c217b50f9396909f2722ab3086732ba27d40" {
		t.Errorf("SHA-256 %s, error %v", got, err)
	}
	look := func(size int64, seed uint64) (etag, body string) {
		a := get(t, newVault(t, Config{Data: Generate(size, seed)}), archive, "r")
		return a.Header().Get("ETag"), a.Body.String()
	}
	etag, body := look(100, 1)
	twin, _ := look(100, 1)
	longer, _ := look(101, 1)
	if other, otherBody := look(100, 2); twin != etag || longer == etag || other == etag || otherBody == body {
		t.Error("ETags and bytes should follow from the size and the seed")
	}
}

func TestGeneratedTree(t *testing.T) {
	for _, size := range []int64{0, 7, 42e9} {
		for _, count := range []int{1, 2, 3, 34, 2000} {
			files, err := Files(GenerateTree(size, count, 1))
			must(t, err)
			var total int64
			for _, f := range files {
				total += f.Size
			}
			if len(files) != count || total != size || files[0].Size < size/5*3 || count >= 3 && files[count-1].Size != 0 {
				t.Errorf("%d bytes in %d files: got %d in %d, the first with %d", size, count, total, len(files), files[0].Size)
			}
		}
	}
}

func TestHashesFollowTheDisk(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	must(t, os.WriteFile(path, []byte("old"), 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "private"), nil, 0o644))
	data, err := OnDisk(path)
	must(t, err)
	v := newVault(t, Config{Data: data, Digest: true, SealPieceChunks: 1})
	var etags []string
	for _, text := range []string{"monday", "friday"} {
		must(t, os.WriteFile(path+".new", []byte(text), 0o644))
		must(t, os.Chtimes(path+".new", time.Unix(1, 0), time.Unix(1, 0)))
		must(t, os.Rename(path+".new", path))
		sum, entry := sha256.Sum256([]byte(text)), blake3.Sum256([]byte(text))
		file, sealed := get(t, v, "/file", "r"), get(t, v, "/file.seal", "r")
		if file.Header().Get("Repr-Digest") != "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":" || !bytes.HasPrefix(sealed.Body.Bytes(), entry[:]) {
			t.Errorf("%s: the digest or the seal is stale", text)
		}
		etags = append(etags, file.Header().Get("ETag"), sealed.Header().Get("ETag"))
	}
	if etags[0] == etags[2] || etags[1] == etags[3] {
		t.Errorf("ETags %v", etags)
	}
	if get(t, v, "/private", "r").Code != 404 || get(t, v, "/", "r").Code != 404 {
		t.Error("the file's neighbours are served")
	}
}

func TestFolderIsConfined(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "served"), 0o755))
	must(t, os.WriteFile(filepath.Join(dir, "private"), nil, 0o644))
	data, err := OnDisk(filepath.Join(dir, "served"))
	must(t, err)
	v := newVault(t, Config{Data: data})
	for _, path := range []string{"/../private", "/%2e%2e/private", "/../", "/" + filepath.Join(dir, "private"), "/.", "/%00"} {
		if got := get(t, v, path, "r").Code; got != 404 {
			t.Errorf("%s: status %d", path, got)
		}
	}
}

func TestWriteInMidAnswerCutsItOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, make([]byte, 1<<20), 0o644))
	must(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
	data, err := OnDisk(path)
	must(t, err)
	v := newVault(t, Config{Data: data, OnRead: func(_, _ string, chunk int64) {
		if chunk == 0 {
			must(t, os.WriteFile(path, bytes.Repeat([]byte{1}, 1<<20), 0o644))
		}
	}})
	if a := get(t, v, "/file", "r"); !a.dropped || slices.Contains(a.Body.Bytes(), 1) {
		t.Error("two versions went out under one ETag")
	}
}

// The meter's file must be right at every instant, with no help from Close.
func TestMeterSurvivesAKill(t *testing.T) {
	dir := t.TempDir()
	config := Config{Data: Generate(1000, 1), ChunkSize: 100, MeterFile: filepath.Join(dir, "meter")}
	var left []byte
	config.OnRead = func(string, string, int64) { left, _ = os.ReadFile(filepath.Join(dir, "meter")) }
	v := newVault(t, config)
	for _, reader := range []string{"a", "a", "b\"\n"} {
		get(t, v, archive, reader)
	}
	if _, err := New(config); err == nil {
		t.Error("two vaults share a meter")
	}

	config.MeterFile, config.OnRead = filepath.Join(dir, "killed"), nil
	for _, torn := range []string{"", `{"ch`, `{"chunks":                   0,"reader":"` + string(make([]byte, 200))} {
		must(t, os.WriteFile(config.MeterFile, append(slices.Clip(left), torn...), 0o644))
		v = newVault(t, config)
		get(t, v, archive, "a")
		get(t, v, archive, "c")
		bill, err := ReadBill(config.MeterFile)
		if err != nil || bill.Chunks != 50 || bill.Readers["a"].Chunks != 30 || bill.Readers["b\"\n"].Chunks != 10 {
			t.Errorf("bill %+v, error %v", bill, err)
		}
		must(t, v.Close())
	}
	if a := get(t, v, archive, "a"); a.Body.Len() != 0 {
		t.Error("chunks went out that the meter could not record")
	}
}

func TestMeterLeavesOtherFilesAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "precious")
	must(t, os.WriteFile(path, []byte("precious"), 0o644))
	_, err := New(Config{Data: Generate(1, 1), MeterFile: path})
	if text, _ := os.ReadFile(path); err == nil || string(text) != "precious" {
		t.Errorf("the file holds %q, error %v", text, err)
	}
}

func BenchmarkGenerate(b *testing.B) {
	o, err := Generate(1<<40, 1).Open(GeneratedName)
	must(b, err)
	block := make([]byte, 130_000)
	b.SetBytes(int64(len(block)))
	for off := int64(0); b.Loop(); off += 1_000_003 {
		if _, err := o.ReadAt(block, off); err != nil && !errors.Is(err, io.EOF) {
			b.Fatal(err)
		}
	}
}

// growing is data of which each file has changed by the time that it is opened.
type growing struct{ Data }

func (d growing) Folder(top, prefix string) ([]dataset.File, error) {
	files, err := d.Data.Folder(top, prefix)
	for i := range files {
		files[i].Version = `"earlier"`
	}
	return files, err
}

func TestAFileThatChangesWhileItIsHashedFailsNoListing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	written := os.WriteFile(filepath.Join(dir, "next.tmp"), []byte("so far"), 0o644)
	data, err := OnDisk(dir)
	if written != nil || err != nil {
		t.Fatal(written, err)
	}
	v, err := New(Config{Data: growing{data}, Digest: true})
	if err != nil {
		t.Fatal(err)
	}
	answer := httptest.NewRecorder()
	if v.ServeHTTP(answer, httptest.NewRequest("GET", "/", nil)); answer.Code != http.StatusOK || strings.Contains(answer.Body.String(), "sha256") {
		t.Errorf("got %d, %s", answer.Code, answer.Body)
	}
}

// restless is data whose file has another version each time that it is opened.
type restless struct {
	Data
	opened *int
}

func (d restless) Open(name string) (*Object, error) {
	o, err := d.Data.Open(name)
	if *d.opened++; err == nil {
		o.Version = fmt.Sprintf(`"%d"`, *d.opened)
	}
	return o, err
}

func TestAFileIsNeverDescribedWithoutItsDigest(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "a")
	written := os.WriteFile(path, []byte("so far"), 0o644)
	data, err := OnDisk(path)
	if written != nil || err != nil {
		t.Fatal(written, err)
	}
	v, err := New(Config{Data: restless{data, new(int)}, Digest: true})
	if err != nil {
		t.Fatal(err)
	}
	answer := httptest.NewRecorder()
	if v.ServeHTTP(answer, httptest.NewRequest("HEAD", "/a", nil)); answer.Code < http.StatusInternalServerError {
		t.Errorf("got %d, %v", answer.Code, answer.Header())
	}
}

// private is data whose files the vault may list, but not read.
type private struct{ Data }

func (private) Open(string) (*Object, error) { return nil, os.ErrPermission }

func TestAFileThatTheVaultMayNotReadFailsNoListing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data, err := OnDisk(dir)
	must(t, err)
	v := newVault(t, Config{Data: private{data}, Digest: true})
	must(t, os.WriteFile(filepath.Join(dir, "next.tmp"), []byte("so far"), 0o600))
	answer := httptest.NewRecorder()
	if v.ServeHTTP(answer, httptest.NewRequest("GET", "/", nil)); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), "next.tmp") {
		t.Errorf("got %d, %s", answer.Code, answer.Body)
	}
}
