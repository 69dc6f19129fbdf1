package listshare

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// A view is the tree as one node sees it. It has a folder for each file, and takes a second to list.
type view struct {
	backend.Backend
	scope string
	// server answers it, unless it is a store with one state. walkServer, if set, answers for its folders.
	server, walkServer string
	files              atomic.Pointer[[]dataset.File]
	unsteady           atomic.Bool
	// pagesDiffer is mostly off, so that no sample by chance hides what a test is about.
	pagesDiffer atomic.Bool
	listed      atomic.Int64 // times, to the end
}

func treeOf(versions ...string) *[]dataset.File {
	files := make([]dataset.File, 3*smallTree)
	for n := range files {
		files[n] = dataset.File{Name: fmt.Sprintf("%02d/f", n), Size: 1, Version: "0", ModTime: int64(n)}
		if n < len(versions) {
			files[n].Version = versions[n]
		}
	}
	return &files
}

func (v *view) Traits() backend.Traits {
	return backend.Traits{Tree: true, OneState: v.server == "", Sharer: v}
}
func (v *view) Scope() string              { return v.scope }
func (v *view) Adopt(backend.Listing) bool { return true }

func (v *view) Peek(context.Context, backend.Page) (sum dataset.Hash, _ error) {
	if v.pagesDiffer.Load() {
		sum[0] = 1
	}
	return sum, nil
}

type connTo struct {
	net.Conn
	server string
}

func (c connTo) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.server), Port: 443} }

func answeredBy(ctx context.Context, server string) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && server != "" {
		trace.GotConn(httptrace.GotConnInfo{Conn: connTo{server: server}})
	}
}

func (v *view) Stat(ctx context.Context, f dataset.File, _ backend.StatOptions) (dataset.File, error) {
	answeredBy(ctx, v.server)
	found, ok := dataset.Find(*v.files.Load(), f.Name)
	if !ok {
		return f, backend.ErrNotFound
	}
	return found, nil
}

func (v *view) Open(_ context.Context, f dataset.File, _, _ int64) (*backend.Answer, error) {
	if now, _ := dataset.Find(*v.files.Load(), f.Name); now != f {
		return nil, backend.ErrChanged
	}
	return source.Local(io.NopCloser(strings.NewReader("x"))), nil
}

func (v *view) List(ctx context.Context) (backend.Listing, error) {
	l := backend.Listing{Files: slices.Clone(*v.files.Load()), Complete: true, Portable: true}
	answeredBy(ctx, cmp.Or(v.walkServer, v.server))
	for _, f := range l.Files {
		if err := backend.Persist(ctx, func() error { return backoff.Sleep(ctx, time.Second/time.Duration(len(l.Files))) }); err != nil {
			return l, err
		}
		l.Pages = append(l.Pages, backend.Page{Kind: backend.FolderPage, Name: strings.TrimSuffix(f.Name, "f")})
	}
	if v.listed.Add(1); v.unsteady.Load() {
		return l, backend.ErrUnsteady
	}
	return l, nil
}

type member struct {
	*Source
	view  *view
	fleet *Fleet
}

// run gives a test members that have each listed once, in the order in which they are asked.
func run(t *testing.T, count, votes int, test func(*testing.T, []*member)) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		dir, network, hosts := t.TempDir(), memnet.New(), ""
		for i := range count {
			hosts += fmt.Sprintf("p%d p%[1]d:7946 here\n", i)
		}
		roster, err := fleet.Init(strings.NewReader(hosts), dir)
		must(t, err)
		members := make([]*member, count)
		for _, peer := range roster.Peers {
			key, err := fleet.LoadKey(fleet.KeyPath(dir, peer.Name))
			must(t, err)
			id, err := fleet.NewIdentity(roster, key)
			must(t, err)
			m := &member{view: &view{scope: "tree"}, fleet: &Fleet{roster: roster, id: id, network: mesh.Network{Transport: network.Machine(peer.Name)}, votes: votes}}
			m.view.files.Store(treeOf())
			host, err := mesh.NewHost(m.fleet.network)
			must(t, err)
			defer host.Close()
			must(t, host.Stay(id))
			home := filepath.Join(dir, peer.Name)
			must(t, os.MkdirAll(state.Dir(home), 0o700))
			m.start(Config{Source: source.Over(m.view), Host: host, Home: home, Log: slog.New(slog.DiscardHandler)})
			defer func() { m.Close() }()
			above, _ := m.fleet.listers(t.Context(), m.offerFor(t.Context(), m.fleet).key)
			members[len(above)] = m
		}
		var all sync.WaitGroup
		for _, m := range members {
			all.Go(func() { m.List(t.Context()) })
		}
		all.Wait()
		test(t, members)
	})
}

func (m *member) start(cfg Config) {
	m.Source.Close()
	m.Source = New(cfg)
	m.Use(m.fleet)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// lists requires a member to come up with the tree as it sees that, within some time, and says whether it listed that itself.
func (m *member) lists(t *testing.T, within time.Duration) (itself bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	l, err := m.List(ctx)
	if must(t, err); !slices.Equal(l.Files, *m.view.files.Load()) {
		t.Error("it has taken a wrong listing")
	}
	return l.Disown == nil
}

// lie replaces a member's lister with one that reads the question and then does as it likes.
func (m *member) lie(do func(ctx context.Context, conn net.Conn, send func(answer) bool)) {
	m.cfg.Host.Handle(protocol, func(ctx context.Context, from mesh.Remote, conn net.Conn) {
		from.Detach()
		io.CopyN(io.Discard, conn, int64(binary.Size(question{})))
		do(ctx, conn, func(a answer) bool { return binary.Write(conn, binary.BigEndian, a) == nil })
	})
}

func TestALiarCostsOnlyTime(t *testing.T) {
	listingOf := func(files *[]dataset.File) *body {
		v := new(view)
		v.files.Store(files)
		l, _ := v.List(context.Background())
		b, _ := encode(l, signs{})
		return b
	}
	offering := func(named, sent *[]dataset.File) func(context.Context, net.Conn, func(answer) bool) {
		return func(ctx context.Context, conn net.Conn, send func(answer) bool) {
			send(answer{Verdict: working})
			name, b := listingOf(named), listingOf(sent) // which makes it the last to be ready, and so the one that is asked for the body
			defer name.close()
			defer b.close()
			send(answer{Verdict: ready, Digest: name.digest, Size: name.size})
			conn.Read(make([]byte, 1))
			io.Copy(conn, io.MultiReader(b.reader(), strings.NewReader(strings.Repeat("\x00", 99))))
		}
	}
	for name, lie := range map[string]func(context.Context, net.Conn, func(answer) bool){
		"another listing":                offering(treeOf("1"), treeOf("1")),
		"another body under a true name": offering(treeOf("a version that makes the body longer"), treeOf("1")),
		"that the tree is changing":      func(_ context.Context, _ net.Conn, send func(answer) bool) { send(answer{Verdict: unsteady}) },
		"silence":                        func(ctx context.Context, conn net.Conn, _ func(answer) bool) { conn.Read(make([]byte, 1)) },
		"that it is working": func(ctx context.Context, _ net.Conn, send func(answer) bool) {
			for n := uint64(0); send(answer{Verdict: working, Requests: n}) && backoff.Sleep(ctx, heartbeat) == nil; n++ {
			}
		},
	} {
		for liar := range 2 {
			t.Run(fmt.Sprint(name, "/", liar), func(t *testing.T) {
				run(t, 4, 2, func(t *testing.T, members []*member) {
					for _, m := range members {
						m.view.files.Store(treeOf("a version that makes the body longer"))
					}
					members[liar].lie(lie)
					members[3].lists(t, 30*time.Second)
				})
			})
		}
	}
}

func TestALiarCannotHaveTheTreeListedWithoutEnd(t *testing.T) {
	run(t, 3, 2, func(t *testing.T, members []*member) {
		before := members[0].view.listed.Load()
		for range 3 * extraBatches {
			members[2].lists(t, time.Minute)
		}
		if more := members[0].view.listed.Load() - before; more > extraBatches {
			t.Errorf("another node had it list %d times", more)
		}
	})
}

func TestANodeListsForItselfWhereItSeesAnotherTree(t *testing.T) {
	newest := func(version string, modified int64) *[]dataset.File {
		files := treeOf()
		(*files)[len(*files)-1].Version, (*files)[len(*files)-1].ModTime = version, modified
		return files
	}
	for name, differ := range map[string]func(t *testing.T, lister, asker *member){
		"another source": func(t *testing.T, _, asker *member) {
			for above := []mesh.Target(nil); len(above) == 0; { // each source has its own order
				asker.view.scope += "!"
				above, _ = asker.fleet.listers(t.Context(), asker.offerFor(t.Context(), asker.fleet).key)
			}
			asker.view.files.Store(treeOf("1"))
		},
		"another newest file": func(_ *testing.T, _, asker *member) { asker.view.files.Store(newest("1", 99)) },
		"a page that contradicts the listing": func(t *testing.T, _, asker *member) {
			asker.view.files.Store(treeOf("1"))
			asker.view.pagesDiffer.Store(true)
			asker.Peek(t.Context(), backend.Page{Kind: backend.FolderPage, Name: "00/"})
			asker.view.pagesDiffer.Store(false)
		},
		"a read that contradicts the listing": func(t *testing.T, _, asker *member) {
			asker.view.files.Store(treeOf("1"))
			asker.Open(t.Context(), (*treeOf())[0], 0, 1)
			asker.start(asker.cfg)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, 1, func(t *testing.T, members []*member) {
				if members[1].lists(t, time.Minute) {
					t.Error("it takes no listing even where it could")
				}
				differ(t, members[0], members[1])
				members[1].lists(t, time.Minute)
			})
		})
	}
}

func TestAMirrorWhoseMarkerHasOvertakenItsDataMisleadsOnlyItsOwnReaders(t *testing.T) {
	const behind, whole = "192.0.2.1", "192.0.2.2"
	for name, first := range map[string][2]string{"for all requests": {behind, ""}, "for the walk alone": {whole, behind}} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(t *testing.T, members []*member) {
				var all sync.WaitGroup
				for n, m := range members {
					m.fleet.marker, m.view.server = "00/f", whole
					if m.view.files.Store(treeOf(`"new marker"`, "new data")); n == 0 {
						m.view.server, m.view.walkServer = first[0], first[1]
						m.view.files.Store(treeOf(`"new marker"`))
					}
					all.Go(func() {
						if itself := m.lists(t, time.Minute); n == 2 && itself && first[0] == behind {
							t.Error("it took no listing from the node that has the same server")
						}
					})
				}
				all.Wait()
			})
		})
	}
}

// Both nodes are answered by one address, but the lister's requests reach a mirror that is behind.
func TestAListingIsTakenOnlyUnderANewMarkerThatBothNodesSee(t *testing.T) {
	const seen, next, latest = `"seen"`, `"next"`, `"latest"`
	for name, c := range map[string]struct{ marker, listers, askers string }{
		"no marker":         {"", seen, seen},
		"the last marker":   {"00/f", seen, seen},
		"different markers": {"00/f", next, latest},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, 1, func(t *testing.T, members []*member) {
				var lister, asker *member
				for _, m := range members {
					m.fleet.marker, m.view.server = c.marker, "192.0.2.1"
					m.view.files.Store(treeOf(seen))
					if above, _ := m.fleet.listers(t.Context(), m.offerFor(t.Context(), m.fleet).key); len(above) == 0 { // each marker has its own order
						lister = m
					} else {
						asker = m
					}
					m.lists(t, time.Minute)
				}
				lister.view.files.Store(treeOf(c.listers))
				asker.view.files.Store(treeOf(c.askers, "new data"))
				asker.lists(t, time.Minute)
			})
		})
	}
}

func TestAListingBeginsAfterTheQuestion(t *testing.T) {
	run(t, 2, 1, func(t *testing.T, members []*member) {
		var earlier sync.WaitGroup
		defer earlier.Wait()
		before := members[0].lister.requests.Load()
		earlier.Go(func() { members[0].List(t.Context()) })
		for members[0].lister.requests.Load() == before {
			time.Sleep(time.Millisecond)
		}
		for _, m := range members {
			m.view.files.Store(treeOf("changed"))
		}
		if members[1].lists(t, time.Minute) {
			t.Error("it has listed for itself")
		}
	})
}

func TestAListerIsNotBelievedForEverThatTheTreeIsChanging(t *testing.T) {
	run(t, 2, 1, func(t *testing.T, members []*member) {
		members[0].view.unsteady.Store(true)
		before := members[1].view.listed.Load()
		for range mostUnsteady {
			if _, err := members[1].List(t.Context()); err != errUnsteady || members[1].view.listed.Load() > before {
				t.Fatalf("the error is %v", err)
			}
		}
		members[1].lists(t, time.Minute)
	})
}

func TestEveryMemberOfALargeFleetHasTheListersOfItsGroup(t *testing.T) {
	roster := new(fleet.Roster)
	for i := range 800 {
		roster.Peers = append(roster.Peers, fleet.Peer{Region: fmt.Sprint(i % 3)})
	}
	for votes, want := range map[int]int{1: 13, 5: 15, 41: 41} {
		listers := 0
		for self := range roster.Peers {
			f := &Fleet{roster: roster, id: &fleet.Identity{Self: self}, votes: votes}
			if above, _ := f.listers(t.Context(), dataset.Hash{7}); len(above) < votes {
				listers++
			} else if !slices.Contains(f.group(), self) {
				t.Fatalf("%d is not in its own group", self)
			}
		}
		if listers != want {
			t.Errorf("with %d votes, %d members list, and not %d", votes, listers, want)
		}
	}
}
