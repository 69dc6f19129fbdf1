package publish

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"mete/internal/dataset"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/seal"
	"mete/internal/source"
	s3source "mete/internal/source/s3"
	"mete/internal/source/sourcetest"
	"mete/internal/testport"
	"mete/internal/testsize"
)

// This file runs one suite against every kind of store. A real server is skipped unless its program is on the PATH.

// A site is a server or a folder. url returns that of a new and empty prefix, and is nil for the store in memory.
type site struct {
	url     func() string
	options source.Options
}

func prefixesOf(base string) func() string {
	var made atomic.Int64
	return func() string { return fmt.Sprintf("%s/ref %d/", base, made.Add(1)) }
}

var sites = map[string]func(*testing.T) site{
	"memory": func(*testing.T) site { return site{} },
	"folder": func(t *testing.T) site { return site{url: prefixesOf(t.TempDir())} },
	"gofakes3": func(t *testing.T) site {
		buckets := s3mem.New()
		must(t, buckets.CreateBucket("vault"))
		return site{prefixesOf("s3://vault"), sourcetest.ServeS3(t, gofakes3.New(buckets).Server())}
	},
	"minio": func(t *testing.T) site {
		return startS3(t, "minio", func(address string) []string {
			return []string{"server", "--address", address, "--certs-dir", "certs", "store"}
		})
	},
	"versitygw": func(t *testing.T) site {
		return startS3(t, "versitygw", func(address string) []string { return []string{"--port", address, "posix", "store"} })
	},
	"azurite": func(t *testing.T) site {
		key := base64.StdEncoding.EncodeToString([]byte(sourcetest.Secret))
		address := sourcetest.StartEmulator(t, []string{"AZURITE_ACCOUNTS=test:" + key}, "azurite-blob",
			"--inMemoryPersistence", "--silent", "--skipApiVersionCheck", "--disableTelemetry", "--blobHost", "127.0.0.1", "--blobPort")
		connection := "AccountName=test;AccountKey=" + key + ";BlobEndpoint=http://" + address + "/test"
		c, err := container.NewClientFromConnectionString(connection, "vault", nil)
		must(t, err)
		_, err = c.Create(t.Context(), nil)
		must(t, err)
		return site{prefixesOf("az://vault"), source.Options{CredentialsFile: sourcetest.TempFile(t, connection), Dial: sourcetest.OnlyLoopback(t)}}
	},
	"fake-gcs-server": func(t *testing.T) site {
		address := sourcetest.StartEmulator(t, nil, "fake-gcs-server", "-scheme", "http", "-backend", "memory", "-host", "127.0.0.1", "-port")
		resp, err := http.Post("http://"+address+"/storage/v1/b", "application/json", strings.NewReader(`{"name":"vault"}`))
		must(t, err)
		resp.Body.Close()
		return site{prefixesOf("gs://vault"), source.Options{Endpoint: address, Dial: sourcetest.OnlyLoopback(t)}}
	},
}

func startS3(t *testing.T, program string, args func(address string) []string) site {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	address, secret := testport.Reserve(), "a long enough secret"
	server := exec.CommandContext(t.Context(), program, args(address)...)
	server.Dir, server.Env = t.TempDir(), append(os.Environ(), "ROOT_ACCESS_KEY=ada", "ROOT_SECRET_KEY="+secret,
		"MINIO_ROOT_USER=ada", "MINIO_ROOT_PASSWORD="+secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	must(t, os.Mkdir(filepath.Join(server.Dir, "store"), 0o755))
	must(t, server.Start())
	ended := make(chan struct{})
	go func() { server.Wait(); close(ended) }()
	t.Cleanup(func() { <-ended })
	o := source.Options{Endpoint: "http://" + address, Dial: sourcetest.OnlyLoopback(t),
		CredentialsFile: sourcetest.TempFile(t, "[default]\naws_access_key_id=ada\naws_secret_access_key="+secret+"\n")}
	for {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			c, err := s3source.Connect(t.Context(), "vault/", o)
			must(t, err)
			if _, err := s3source.Call(t.Context(), c, (*s3.Client).CreateBucket, func() *s3.CreateBucketInput { return &s3.CreateBucketInput{Bucket: &c.Bucket} }); err == nil {
				return site{prefixesOf("s3://vault"), o}
			}
		}
		select {
		case <-ended:
			t.Fatalf("%s: %v", program, server.ProcessState)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// A place is one empty prefix of a site.
type place struct {
	history
	// another returns the store as another process has it. vault is nil if no node can read it.
	another func() storage.Store
	vault   source.Source
}

func (s site) place(t *testing.T) place {
	if s.url == nil {
		store := newMemory()
		return place{history: newHistory(t, store), another: func() storage.Store { return store }}
	}
	url := s.url()
	open := func() storage.Store {
		store, err := storage.Open(t.Context(), url, s.options)
		must(t, err)
		return store
	}
	vault, err := source.New(t.Context(), url, s.options)
	must(t, err)
	return place{newHistory(t, open()), open, vault}
}

func TestEveryStore(t *testing.T) {
	t.Parallel()
	for name, start := range sites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := start(t)
			for name, test := range map[string]func(place){
				"conditions": testConditions, "writers at once": testWritersAtOnce, "large objects": testLargeObjects,
				"a week": testAWeek, "commands at once": testCommandsAtOnce, "other files": testOtherFiles, "edits": testEdits,
			} {
				t.Run(name, func(t *testing.T) { test(site.place(t)) })
			}
		})
	}
}

// A store that can copy must keep only the copies that have the new file's bytes.
func testEdits(p place) {
	const size, part = 25 << 20, 8 << 20
	data := noise("edits", size)
	p.publish("first", files{"big": data})
	data = data[:part+50_000] + "an edit" + data[part+50_007:size-100_000]
	uploaded := p.publish("second", files{"big": data}).Uploaded
	p.checkWhole()
	name := strings.Split(p.Name(), "/")[1]
	if p.Logf("%d bytes were uploaded", uploaded); (name == "minio" || name == "versitygw") && uploaded > size/2 {
		p.Errorf("a small edit uploaded %d bytes", uploaded)
	}
	for key, o := range p.objects() {
		if o.Size == int64(len(data)) { // it rots
			must(p, p.store.Delete(p.Context(), key))
			must(p, p.store.Create(p.Context(), key, o.Size, strings.NewReader("rot"+data[3:])))
		}
	}
	p.publish("third", files{"big": data + "more"})
	p.forget("second")
	p.checkWhole()
}

func (p place) expect(want, got error, what string) {
	p.Helper()
	if !errors.Is(got, want) {
		p.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func testConditions(p place) {
	ctx, s := p.Context(), p.store
	_, _, err := s.Read(ctx, "a")
	p.expect(storage.ErrAbsent, err, "reading what is absent")
	p.expect(nil, s.Delete(ctx, "a"), "deleting what is absent")
	p.expect(nil, s.Swap(ctx, "a", "", []byte("one")), "the first write")
	p.expect(storage.ErrCondition, s.Swap(ctx, "a", "", []byte("other")), "a second first write")
	_, first, err := s.Read(ctx, "a")
	must(p, err)
	p.expect(nil, s.Swap(ctx, "a", first, []byte("two")), "a write to the present version")
	p.expect(storage.ErrCondition, s.Swap(ctx, "a", first, []byte("three")), "a write to an old version")
	p.expect(nil, s.Create(ctx, "d/e/b", 3, strings.NewReader("abc")), "a new object")
	p.expect(storage.ErrCondition, s.Create(ctx, "d/e/b", 3, strings.NewReader("xyz")), "an object whose key is taken")
	want := map[string]storage.Object{"a": {Key: "a", Size: 3}, "d/e/b": {Key: "d/e/b", Size: 3}}
	if got := p.objects(); !maps.Equal(got, want) || string(p.read("a"))+string(p.read("d/e/b")) != "twoabc" {
		p.Fatalf("the store has %v", got)
	}
}

// Each writer adds its letter to one object until it has done so three times.
func testWritersAtOnce(p place) {
	const writers, times = 6, 3
	must(p, p.store.Swap(p.Context(), "a", "", []byte("-")))
	var writing sync.WaitGroup
	for i := range writers {
		store := p.another()
		writing.Go(func() {
			for try, done := 0, 0; done < times; try++ {
				data, version, err := store.Read(p.Context(), "a")
				if err == nil {
					err = store.Swap(p.Context(), "a", version, fmt.Appendf(bytes.Clone(data), "%c%d", 'a'+i, try))
				}
				if err == nil {
					done++
				} else if !errors.Is(err, storage.ErrCondition) {
					p.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
	for i := range writers {
		if got := string(p.read("a")); strings.Count(got, string(rune('a'+i))) != times {
			p.Fatalf("a write was lost: %q", got)
		}
	}
}

func testLargeObjects(p place) {
	data, broken := noise("large", 17<<20), errors.New("the disk failed")
	size := int64(len(data))
	for _, cut := range []int{0, 9 << 20, len(data) - 1} {
		if p.store.Create(p.Context(), "large", size, io.MultiReader(strings.NewReader(data[:cut]), iotest.ErrReader(broken))) == nil || len(p.objects()) > 0 {
			p.Fatalf("a body that failed after %d bytes left %v", cut, p.objects())
		}
	}
	must(p, p.store.Create(p.Context(), "large", size, struct{ io.Reader }{strings.NewReader(data)}))
	if string(p.read("large")) != data || len(p.objects()) != 1 {
		p.Fatalf("the object is wrong, or not alone: %v", p.objects())
	}
	if err := p.store.Create(p.Context(), "large", size, struct{ io.Reader }{strings.NewReader(data)}); err != nil { // a store may take the same bytes again
		p.expect(storage.ErrCondition, err, "a large object whose key is taken")
	}
	if testsize.Full { // more parts than Google joins at once
		data = strings.Repeat(data, 16)
		must(p, p.store.Create(p.Context(), "huge", int64(len(data)), struct{ io.Reader }{strings.NewReader(data)}))
		if string(p.read("huge")) != data || len(p.objects()) != 2 {
			p.Fatalf("an object of many parts is wrong, or has left some: %v", p.objects())
		}
		must(p, p.store.Delete(p.Context(), "huge"))
	}
}

// fetch reads a release as a node does.
func (p place) fetch(name string) (files, error) {
	ctx, src := p.Context(), repo.Reader{Vault: p.vault}.Follow(name)
	reader := source.Reader{Source: src, ChunkSize: dataset.DefaultChunkSize, Sealed: true}
	read := func(f dataset.File) ([]byte, error) {
		b := make([]byte, f.Size)
		return b, reader.Read(ctx, f, 0, b, nil)
	}
	sealFile, _, err := src.Seal(ctx)
	if err != nil {
		return nil, err
	}
	b, err := read(sealFile)
	must(p, err)
	sealed, err := seal.ParseLast(b)
	must(p, err)
	got := files{}
	for _, f := range sealed.Files() {
		if b, err = read(f); f.Mode.IsRegular() {
			got[f.Name] = string(b)
		}
		must(p, err)
	}
	return got, nil
}

func (p place) nodesGet(name string, want files) {
	p.Helper()
	if p.vault == nil {
		return
	}
	if got, err := p.fetch(name); want == nil && !errors.Is(err, repo.ErrNoRelease) || want != nil && (err != nil || !maps.Equal(got, want)) {
		p.Fatalf("a node that asks for %s gets %d files, and the error %v", name, len(got), err)
	}
}

func testAWeek(p place) {
	mon := files{"fasta/genome.fa": large("genome"), "blast/nr.db": large("nr"), "notes & more+.txt": "monday", "a/b/small": noise("small", 25_000), "empty": ""}
	tue := mon.with(files{"blast/nr.db": large("nr 2"), "notes & more+.txt": "tuesday"})
	p.publish("mon", mon)
	if r := p.publish("tue", tue); r.Uploaded != smallFile+int64(len("tuesday")) || !r.Current {
		p.Fatalf("the second publish gave %+v", r)
	}
	p.nodesGet(repo.Current, tue)
	p.nodesGet("mon", mon)
	_, err := at(p.store).Point(p.Context(), "mon", "")
	must(p, err)
	p.nodesGet(repo.Current, mon)
	if freed := p.forget("tue"); freed < smallFile {
		p.Fatalf("only %d bytes were freed", freed)
	}
	again := p.options("mon", mon)
	again.Rehash = true
	if r, err := at(p.store).Publish(p.Context(), again); err != nil || r.Uploaded != 0 {
		p.Fatalf("reading the objects back gave %+v, and the error %v", r, err)
	}
	p.forget("tue")
	p.nodesGet("tue", nil)
	p.nodesGet("mon", mon)
	p.checkWhole()
	p.checkTidy()
}

// Each publish needs what only the release that is being forgotten has.
func testCommandsAtOnce(p place) {
	old := files{"a": large("old"), "b": "old"}
	p.publish("old", old)
	p.publish("base", files{"c": "base"})
	commands := []command{forgetting("old")}
	for _, name := range []string{"x", "y", "z"} {
		commands = append(commands, publishing(p.options(name, old.with(files{name: name, "shared": large("shared")}))))
	}
	var running sync.WaitGroup
	for _, c := range commands {
		store := p.another()
		running.Go(func() {
			if err := c(p.Context(), at(store)); err != nil {
				p.Error(err)
			}
		})
	}
	running.Wait()
	if p.checkWhole(); len(p.state().list.Releases) != 4 {
		p.Fatalf("the releases are %s", p.summary())
	}
}

// A publish leaves a prefix with other files alone, and a forget leaves alone what somebody has added to a repository.
func testOtherFiles(p place) {
	put := func(key string) { must(p, p.store.Create(p.Context(), key, 4, strings.NewReader("mine"))) }
	put("data/thesis.tex")
	if _, err := at(p.store).Publish(p.Context(), p.options("a", files{"a": "a"})); err == nil || len(p.objects()) != 1 {
		p.Fatalf("got %v, and the store has %v", err, p.objects())
	}
	must(p, p.store.Delete(p.Context(), "data/thesis.tex"))
	p.publish("a", files{"a": "a"})
	p.publish("b", files{"a": "b"})
	put("data/thesis.tex")
	p.forget("a")
	p.read("data/thesis.tex")
}

func TestAStoreThatIgnoresAConditionIsRefused(t *testing.T) {
	t.Parallel()
	for _, ignored := range []string{"create", "replace"} {
		for _, word := range []string{"publish new", "point old", "forget old", "publish new to nothing"} {
			store := newMemory()
			word, empty := strings.CutSuffix(word, " to nothing")
			cast := newCast(t, store, empty)
			before := store.clone().objects
			store.ignores = ignored
			if err := cast.commands[word](t.Context(), at(store)); !errors.Is(err, ErrNoConditions) {
				t.Errorf("%s, where a condition to %s is ignored: %v", word, ignored, err)
			}
			if !empty {
				before[probeName] = store.objects[probeName]
			}
			if !maps.EqualFunc(before, store.objects, bytes.Equal) {
				t.Errorf("%s changed the store", word)
			}
		}
	}
	for _, header := range []string{"If-Match", "If-None-Match"} {
		buckets := s3mem.New()
		must(t, buckets.CreateBucket("vault"))
		server := gofakes3.New(buckets).Server()
		p := site{prefixesOf("s3://vault"), sourcetest.ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del(header)
			server.ServeHTTP(w, r)
		}))}.place(t)
		if _, err := at(p.store).Publish(t.Context(), p.options("a", files{"a": "a"})); !errors.Is(err, ErrNoConditions) || len(p.objects()) > 0 {
			t.Errorf("behind a proxy that drops %s: got %v, and the bucket has %v", header, err, p.objects())
		}
	}
}
