package node

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/testport"
)

var (
	deepBytes = flag.Int64("deep-bytes", 0, "the size of the file in TestAGeneratedFileOnADiskThatDiscards; 3000000000000 takes about ten minutes")
	deepPeers = flag.Int("deep-peers", 1, "the size of its fleet, which runs in this process")
)

// pattern repeats without end to make the data. Its length is a prime, so no two pieces are alike.
type pattern []byte

func (p pattern) ReadAt(buf []byte, offset int64) (n int, _ error) {
	for n < len(buf) {
		n += copy(buf[n:], p[(offset+int64(n))%int64(len(p)):])
	}
	return n, nil
}

type generatedSource struct {
	source.Source
	data pattern
}

func (s generatedSource) Open(_ context.Context, _ dataset.File, offset, size int64) (*source.Answer, error) {
	return source.Local(io.NopCloser(io.NewSectionReader(s.data, offset, size))), nil
}

// A discardingDisk leaves the copy a sparse file. It drops what is written to that, and generates what is read.
type discardingDisk struct {
	disk.FS
	data          pattern
	written, read *atomic.Int64 // directly; and by the last pass
}

type discardingFile struct {
	disk.File
	disk   discardingDisk
	direct bool
}

func (d discardingDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err != nil || !isCopy(name) && !strings.Contains(filepath.Base(name), ".alias") {
		return f, err
	}
	return discardingFile{File: f, disk: d}, nil
}

func (d discardingDisk) ReadStored(name string, buf []byte, offset int64) (int, error) {
	if !isCopy(name) {
		return d.FS.ReadStored(name, buf, offset)
	}
	d.read.Add(int64(len(buf)))
	return d.data.ReadAt(buf, offset)
}

func (f discardingFile) Direct(bulk bool) *disk.Direct {
	if f.direct = true; !bulk {
		return nil
	}
	return &disk.Direct{File: f, Block: disk.DirectBlock}
}

func (f discardingFile) Reserve(size int64) error { return f.Truncate(size) }

func (f discardingFile) ReadAt(buf []byte, offset int64) (int, error) {
	return f.disk.data.ReadAt(buf, offset)
}

func (f discardingFile) WriteAt(data []byte, _ int64) (int, error) {
	if f.direct {
		f.disk.written.Add(int64(len(data)))
	}
	return len(data), nil
}

func (f discardingFile) Close() error {
	if f.direct {
		return nil
	}
	return f.File.Close()
}

// A timedCore adds up the time that its steps take.
type timedCore struct {
	step.Machine
	steps, spent, long *atomic.Int64
}

func (c timedCore) Step(now time.Duration, e step.Event) []step.Effect {
	defer func(began time.Time) {
		took := time.Since(began)
		c.steps.Add(1)
		if c.spent.Add(int64(took)); took > step.TickEvery {
			c.long.Add(1)
		}
	}(time.Now())
	return c.Machine.Step(now, e)
}

// At its own size this shows that a large job takes the direct path. With -deep-bytes, and run alone, it bounds a huge job's memory.
func TestAGeneratedFileOnADiskThatDiscards(t *testing.T) {
	t.Parallel()
	l, size, data := &loner{T: t}, max(*deepBytes, 300_000_003), make(pattern, 1_000_003)
	rand.NewChaCha8([32]byte{}).Read(data)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/data" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(data, 0, size))
	}))
	defer vault.Close()
	src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
	l.must(err)
	roster, keys := new(fleet.Roster), make([]ed25519.PrivateKey, *deepPeers)
	for i := range keys {
		var public ed25519.PublicKey
		public, keys[i], err = ed25519.GenerateKey(nil)
		l.must(err)
		roster.Peers = append(roster.Peers, fleet.Peer{Name: fmt.Sprint("p", i), Addr: testport.Reserve(), Region: "r", Key: public})
	}

	var written, read, steps, spent, long atomic.Int64
	var nodes sync.WaitGroup
	digests := make(chan string, len(keys))
	for i, key := range keys {
		cfg := Config{Key: key, Roster: roster, Source: generatedSource{src, data}, Out: filepath.Join(t.TempDir(), "out"),
			Patience: time.Minute, Linger: UntilFleetDone, Log: slog.New(slog.DiscardHandler)}
		cfg.Network.Listen, cfg.Disk = roster.Peers[i].Addr, discardingDisk{disk.OS, data, &written, &read}
		cfg.Wrap = func(_ protocol.Config, core step.Machine) step.Machine { return timedCore{core, &steps, &spent, &long} }
		cfg.Report = func(e event.Event) {
			if e.Event == event.Done {
				digests <- e.Digest
			}
		}
		l.must(os.Mkdir(state.Dir(cfg.Out), 0o700)) // as taking its lock would
		terms := resolve.Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: dataset.DefaultChunkSize}
		listing, err := resolve.Release(t.Context(), src, terms, cfg.Out, cfg.Log)
		l.must(err)
		cfg.Resolved, err = resolve.Resolve(t.Context(), src, listing, terms, roster, cfg.Out)
		l.must(err)
		n, err := New(cfg)
		l.must(err)
		nodes.Go(func() {
			if err := n.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	if *deepBytes > 0 {
		defer watchHeap(t, func() string {
			return fmt.Sprintf("%d GB written, %d read back; %d steps took %v, and %d over a tick", written.Load()/1e9, read.Load()/1e9, steps.Load(), time.Duration(spent.Load()), long.Load())
		})()
	}
	nodes.Wait()
	all := size * int64(len(keys))
	if len(digests) != len(keys) || written.Load() < all-int64(len(keys)*disk.DirectBlock) || read.Load() < all {
		t.Fatalf("%d peers are done; of %d bytes, %d were written directly and %d read back", len(digests), all, written.Load(), read.Load())
	}
	if h := digest.NewHash(); *deepBytes == 0 {
		_, err := io.Copy(h, io.NewSectionReader(data, 0, size))
		if got := <-digests; err != nil || got != digest.Sum(h.Sum(nil)).String() {
			t.Errorf("the digest is %s, not %x (%v)", got, h.Sum(nil), err)
		}
	}
}

// watchHeap logs progress until stop is called. It fails the test if a peer's live heap leaves no room within 512 MiB for garbage, slots and code.
func watchHeap(t *testing.T, progress func() string) (stop func()) {
	background.LimitHeap()
	stopped := make(chan struct{})
	go func() {
		for live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			select {
			case stopped <- struct{}{}:
				return
			case <-time.After(10 * time.Second):
			}
			metrics.Read(live)
			each := live[0].Value.Uint64() >> 20 / uint64(*deepPeers)
			if t.Logf("%s; %d MiB of live heap a peer", progress(), each); each > 320 {
				t.Fail()
			}
		}
	}()
	return func() {
		<-stopped
		t.Log(progress())
	}
}
