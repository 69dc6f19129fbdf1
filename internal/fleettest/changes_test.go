package fleettest

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"mete/internal/event"
	"mete/internal/seal"
	"mete/internal/testsize"
)

// These tests are of later nights under a seal that has a history: the bill and the traffic follow the change.

const editedChunks = 2000

// An editor changes a tree and seals it, in one of the ways in which a fleet can get a seal.
type editor struct {
	*Fleet
	way   string // "given", "found" or "published"
	files map[string][]byte
	count int // of the releases

	mu   sync.Mutex
	paid map[string]int // how often each chunk of data was read, by reader and place
}

func runEditor(t *testing.T, peers int, way string, test func(*editor)) {
	Run(t, peers, func(f *Fleet) {
		e := &editor{Fleet: f, way: way, files: map[string][]byte{"big": Chunks(editedChunks, "first")}, paid: map[string]int{}}
		f.Vault.Config.Rate = 2000
		f.Vault.Config.OnRead = func(reader, file string, chunk int64) {
			e.mu.Lock()
			defer e.mu.Unlock()
			if !strings.HasSuffix(file, seal.Suffix) {
				e.paid[fmt.Sprint(reader, " ", file, " ", chunk)]++
			}
		}
		test(e)
	})
}

func (e *editor) top() string {
	if e.way == "published" {
		return filepath.Join(e.Dir, "src")
	}
	return filepath.Join(e.Dir, DataName)
}

func (e *editor) sealPath() string { return filepath.Join(e.top(), seal.TreeName) }

// release writes the files that have changed, and seals them.
func (e *editor) release() {
	e.Helper()
	had := map[string][]byte{}
	_ = EachFile(e.top()+"/", func(name string, data []byte) { had[name] = data })
	for name, data := range e.files {
		if !slices.Equal(had[name], data) {
			e.WriteFile(filepath.Join(filepath.Base(e.top()), name), data)
		}
	}
	for name := range had {
		if e.files[name] == nil && name != seal.TreeName {
			e.Must(os.Remove(filepath.Join(e.top(), name)))
		}
	}
	e.count++
	args := []string{"seal", "--from", e.top(), "--out", e.sealPath(), "--reuse", e.sealPath()}
	if e.way == "found" {
		args = append(args, e.Vault.URL("publisher"))
	} else if e.way == "published" {
		args = []string{"publish", e.top(), filepath.Join(e.Dir, DataName), "--as", fmt.Sprint("r", e.count)}
	}
	e.Mete(append(args, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", fmt.Sprint(len(e.Peers)), "--piece-size", fmt.Sprint(20*ChunkSize))...)
	e.Vault.TakeBill()
	e.mu.Lock()
	defer e.mu.Unlock()
	clear(e.paid)
}

func (e *editor) get(p *Peer, flags ...string) {
	if e.way == "given" {
		flags = append(flags, "--seal", p.URL()+seal.TreeName)
	} else if e.way == "published" {
		flags = append(flags, "--release", "current")
	}
	p.Get(append([]string{"--beta", "0.34"}, flags...)...)
}

// sync runs some peers to their end, checks their copies, and returns the chunks of data and of the seal that they have read since the release.
func (e *editor) sync(peers Peers, flags ...string) (data, sealed int) {
	e.Helper()
	for _, p := range peers {
		e.get(p, flags...)
	}
	want, err := TreeSum(e.top())
	e.Must(err)
	for _, p := range peers {
		p.Await(DoneEvent)
		if got, err := TreeSum(p.Out); got != want {
			p.fatalf("says done, and has a wrong copy (%v)", err)
		}
	}
	for _, p := range peers {
		p.Stop()
	}
	for file, chunks := range e.Vault.TakeBill().ByFile {
		if strings.HasSuffix(file, seal.Suffix) {
			sealed += chunks
		} else if !strings.HasSuffix(file, ".json") {
			data += chunks
		}
	}
	return data, sealed
}

func (e *editor) insert(name string, at, chunks int) {
	e.files[name] = slices.Insert(slices.Clone(e.files[name]), at, Chunks(chunks+1, fmt.Sprint(e.count, at))[:chunks*ChunkSize+7]...)
}

func (e *editor) overwrite(name string, at, size int) {
	e.files[name] = slices.Clone(e.files[name])
	copy(e.files[name][at:at+size], Chunks(size/ChunkSize+1, fmt.Sprint(e.count, at)))
}

func (e *editor) expect(what string, got, most int) {
	e.Helper()
	if e.Logf("%s: %d", what, got); got > most {
		e.Errorf("%s: got %d, want at most %d:\n%s", what, got, most, e.Peers[0].Output())
	}
}

// expectRoom bounds what the large file takes of a disk.
func (e *editor) expectRoom(bytes int) {
	e.Helper()
	info, err := os.Stat(filepath.Join(e.Peers[0].Out, "big"))
	if e.Must(err); runtime.GOOS == "linux" {
		e.expect("bytes on the disk", int(info.Sys().(*syscall.Stat_t).Blocks)*512, bytes)
	}
}

func TestALaterNightCostsWhatChanged(t *testing.T) {
	t.Parallel()
	nights := []struct {
		name   string
		change func(*editor)
		chunks int // that hold new bytes, and a few for each edit that moves the rest
	}{
		{"an insertion", func(e *editor) { e.insert("big", 123_456, 20) }, 23},
		{"scattered pages", func(e *editor) {
			for at := 5000; at < editedChunks*ChunkSize; at += 50_000 {
				e.overwrite("big", at+100, 800)
			}
		}, 40},
		{"a removal", func(e *editor) { e.files["big"] = slices.Delete(slices.Clone(e.files["big"]), 700_001, 750_300) }, 3},
		{"a new name, with an edit", func(e *editor) {
			e.insert("big", 5, 1)
			e.files = map[string][]byte{"next/big": e.files["big"]}
		}, 4},
		{"a split, and a file that is packed", func(e *editor) {
			all := e.files["next/big"]
			e.files = map[string][]byte{"a": all[:999_999], "b": all[999_999:], "c": all[5003:17_000], "d": []byte("new")}
		}, 8},
		{"an edit in the pack", func(e *editor) { e.overwrite("c", 6000, 10) }, 1},
	}
	for _, way := range []string{"given", "found", "published"} {
		t.Run(way, func(t *testing.T) {
			testsize.Sample(t, 5)
			runEditor(t, 3, way, func(e *editor) {
				e.release()
				e.sync(e.Peers)
				for _, night := range nights {
					night.change(e)
					e.release()
					data, _ := e.sync(e.Peers)
					e.expect(night.name+": chunks read", data, night.chunks)
					// The table takes 3,200 bytes, and a peer may lack a piece's base if that is in two files.
					e.expect(night.name+": bytes from other peers", int(e.Peers[0].Events(event.Done)[0].MovedBytes), (night.chunks+25)*ChunkSize)
				}
			})
		})
	}
}

func TestPeersThatReadEverythingThemselvesTakeNoHints(t *testing.T) {
	runEditor(t, 2, "given", func(e *editor) {
		direct := []string{"--faults", "byzantine", "--beta", "0.5"}
		e.release()
		e.sync(e.Peers, direct...)
		e.insert("big", 5, 20)
		e.files["zeros"] = make([]byte, 100*ChunkSize)
		e.release()
		if data, _ := e.sync(e.Peers, direct...); data != 2*(editedChunks+21+100) {
			e.Errorf("two peers read %d chunks, which is not all of them each", data)
		}
	})
}

func TestAFleetThatHasMissedNightsBuysOnlyTheirChanges(t *testing.T) {
	runEditor(t, 3, "given", func(e *editor) {
		e.files["still"] = Chunks(200, "still")
		e.release()
		e.sync(e.Peers)
		e.insert("still", 50_000, 2)
		e.insert("big", 1_500_000, 5)
		e.release()
		e.files["moved"] = e.files["big"]
		delete(e.files, "big")
		e.release()
		e.insert("moved", 100, 5)
		e.release()
		data, _ := e.sync(e.Peers)
		e.expect("chunks read after three releases", data, 5+2*9)

		// Now one peer is a night behind the others. It gets whole the few pieces whose deltas do not fit its copy.
		e.insert("moved", 1_000_000, 5)
		e.release()
		e.sync(e.Peers[1:])
		e.insert("moved", 300_000, 5)
		e.release()
		data, _ = e.sync(e.Peers)
		e.expect("chunks read by a mixed fleet", data, 2*9)
		e.expect("bytes sent to the late peer", int(e.Peers[0].Events(event.Done)[0].MovedBytes), 100*ChunkSize)
	})
}

func TestAPeerReadsOnlyTheNamesThatChanged(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"given", "published"} {
		t.Run(way, func(t *testing.T) {
			runEditor(t, 3, way, func(e *editor) {
				clear(e.files)
				for n := range 600 {
					e.files[fmt.Sprint("d", n/50, "/f", n)] = Chunks(1, fmt.Sprint(n))[:100]
				}
				e.release()
				_, first := e.sync(e.Peers)
				for night := range 2 { // of which the fleet misses the first
					e.overwrite(fmt.Sprint("d3/f", 160+night), 0, 10)
					e.files[fmt.Sprint("d5/new", night)] = []byte{byte(night)}
					delete(e.files, fmt.Sprint("d9/f", 470+night))
					e.release()
				}
				data, later := e.sync(e.Peers)
				e.expect("chunks of data", data, 4)
				if e.expect("chunks of the seal", later, 3*3); first < 5*later {
					e.Errorf("the first night read only %d chunks of the seal, so this shows nothing", first)
				}
			})
		})
	}
}

// The peers' copy is not what the seal's history takes it for. That is all that a publisher's lie about runs can come to.
func TestWrongRunsCostNoMoreThanNone(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*editor){
		"another release": func(e *editor) {
			e.files["big"] = Chunks(editedChunks, "other")
			e.Must(os.Remove(e.sealPath()))
			e.release()
		},
		"no history": func(e *editor) { e.Must(os.Remove(e.sealPath())) },
		"a copy that has rotted": func(e *editor) {
			for _, p := range e.Peers {
				rotten := slices.Clone(e.files["big"])
				for at := 0; at < len(rotten); at += 5000 {
					rotten[at]++
				}
				e.Must(os.WriteFile(filepath.Join(p.Out, "big"), rotten, 0))
			}
		},
		"a copy that has lost the file": func(e *editor) {
			for _, p := range e.Peers {
				e.Must(os.Remove(filepath.Join(p.Out, "big")))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runEditor(t, 3, "given", func(e *editor) {
				e.release()
				e.sync(e.Peers)
				spoil(e)
				for at := 3; at < editedChunks*ChunkSize; at += 100_000 {
					e.insert("big", at, 1)
				}
				e.release()
				chunks := len(e.files["big"])/ChunkSize + 1
				data, _ := e.sync(e.Peers, "--max-reads", fmt.Sprint(chunks*6/10))
				e.expect("chunks read", data, chunks*11/10)
				e.expect("reads of one chunk by one peer", slices.Max(slices.Collect(maps.Values(e.paid))), 1)
			})
		})
	}
}

func TestADamagedHistoryCostsOnlyReads(t *testing.T) {
	runEditor(t, 3, "given", func(e *editor) {
		for n := range 300 {
			e.files[fmt.Sprint("f", n)] = Chunks(1, fmt.Sprint(n))[:100]
		}
		e.release()
		e.sync(e.Peers)
		for n := range 30 {
			e.overwrite(fmt.Sprint("f", n*10), 0, 10)
		}
		e.insert("big", 5, 1)
		e.release()
		b, err := os.ReadFile(e.sealPath())
		e.Must(err)
		tail, _ := seal.ReadTrailer(int64(len(b)), 1, func(off int64, buf []byte) error { copy(buf, b[off:]); return nil })
		trailer, err := seal.Parse(tail)
		e.Must(err)
		if h := trailer.History(); h.Cost(1, ChunkSize) == 0 {
			e.Fatal("the history fits in the trailer, so it cannot be damaged alone")
		} else {
			b[h.Offset]++
		}
		e.Must(os.WriteFile(e.sealPath(), b, 0))
		if data, _ := e.sync(e.Peers); data < editedChunks {
			e.Errorf("the fleet read only %d chunks, so it has used the damaged history", data)
		}
	})
}

// A peer is stopped when it has the second gap of a piece, and waits for the first. Its hints may be wrong, and may be gone by the next run.
func TestGapsThatWereSavedAreNotBoughtAgain(t *testing.T) {
	t.Parallel()
	for _, hints := range []string{"right", "wrong", "wrong, and then gone"} {
		t.Run(hints, func(t *testing.T) {
			right := hints == "right"
			runEditor(t, 1, "given", func(e *editor) {
				alone := []string{"--beta", "0"}
				e.release()
				e.sync(e.Peers, alone...)
				if !right {
					e.files["big"] = Chunks(editedChunks, "other")
					e.Must(os.Remove(e.sealPath()))
					e.release()
				}
				for at := 0; at < editedChunks*ChunkSize; at += 20 * ChunkSize {
					e.overwrite("big", at+5*ChunkSize, 10)
					e.overwrite("big", at+15*ChunkSize, 10)
				}
				e.release()
				held := make(chan struct{}, editedChunks)
				e.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					var from int
					if fmt.Sscanf(r.Header.Get("Range"), "bytes=%d", &from); !strings.HasSuffix(r.URL.Path, "/big") || from/ChunkSize%20 != 5 {
						vault.ServeHTTP(w, r)
						return
					}
					held <- struct{}{}
					<-r.Context().Done()
				})
				e.get(e.Peers[0], alone...)
				<-held
				Until(func() bool { e.mu.Lock(); defer e.mu.Unlock(); return len(e.paid) > 0 })
				e.Peers[0].Stop()
				if e.Vault.Intercept(nil); len(e.paid) == 0 {
					e.Fatal("no gap was bought before the stop")
				}
				if strings.HasSuffix(hints, "gone") {
					e.Must(os.Remove(filepath.Join(e.Peers[0].Out, "big")))
				}
				data, _ := e.sync(e.Peers, alone...)
				e.expect("reads of one chunk", slices.Max(slices.Collect(maps.Values(e.paid))), 1)
				if right {
					e.expect("chunks read", data, editedChunks/10)
				}
			})
		})
	}
}

func TestPiecesOfZerosCostNoReadTransferOrRoom(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"given", "found", "published"} {
		t.Run(way, func(t *testing.T) {
			runEditor(t, 3, way, func(e *editor) {
				e.files["big"] = make([]byte, editedChunks*ChunkSize+7)
				e.overwrite("big", 100*ChunkSize, 40*ChunkSize)
				e.release()
				data, _ := e.sync(e.Peers)
				e.expect("chunks read", data, 40)
				e.expect("bytes from other peers", int(e.Peers[0].Events(event.Done)[0].MovedBytes), 45*ChunkSize)
				e.expectRoom(100 * ChunkSize)

				e.files["big"] = make([]byte, editedChunks*ChunkSize+7) // so data becomes zeros, and zeros data
				e.overwrite("big", 1000*ChunkSize, 20*ChunkSize)
				e.release()
				data, _ = e.sync(e.Peers)
				e.expect("chunks read on the next night", data, 20)
				e.expectRoom(100 * ChunkSize)
			})
		})
	}
}
