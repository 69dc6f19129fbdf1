package publish

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/faketime"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/testsize"
)

// A command is one run of mete.
type command func(context.Context, *Repository) error

func publishing(o Options) command {
	return func(ctx context.Context, r *Repository) error { _, err := r.Publish(ctx, o); return err }
}

func forgetting(name string) command {
	return func(ctx context.Context, r *Repository) error { _, err := r.Forget(ctx, name); return err }
}

func pointing(name string) command {
	return func(ctx context.Context, r *Repository) error { _, err := r.Point(ctx, name, ""); return err }
}

// A cast is a repository with the releases old and base*, and the commands that can meet in it. Each release is one bundle.
// Both new and twin need the bundle of old, and rival wants the name of new for other content.
type cast struct {
	history
	commands map[string]command
	contents map[string]files // by command
	// checksAtOnce has a race make the calls that only check a write of objects straight after that write, and those that
	// confirm a command straight after its last other call. Every order would otherwise be far too many.
	checksAtOnce bool
}

func newCast(t *testing.T, store storage.Store, empty bool) cast {
	c := cast{newHistory(t, store), map[string]command{}, map[string]files{}, false}
	old := files{"a": "only old has this"}
	if !empty {
		c.publish("old", old)
		c.publish("base", files{"b": "base"})
	}
	for word, f := range map[string]files{"old": old, "new": old.with(files{"n": "new"}), "twin": old.with(files{"n": "new"}), "rival": {"r": "rival"}} {
		c.commands["publish "+word], c.contents["publish "+word] = publishing(c.options(strings.Replace(word, "rival", "new", 1), f)), f
	}
	repair := c.options("old", old)
	repair.Rehash = true
	c.commands["repair old"] = publishing(repair)
	c.known["new"] = c.contents["publish new"]
	for _, name := range []string{"old", "base", "new"} {
		c.commands["forget "+name], c.commands["point "+name] = forgetting(name), pointing(name)
	}
	return c
}

// race returns a trial of some commands on a copy of the cast's repository. After every write it requires every listed release to have
// all its objects, and so covers a kill of either command at that moment too.
func (c cast) race(t *testing.T, words []string, judge func(outcome string)) trial {
	store := c.store.(*memory).clone()
	h := history{t, store, maps.Clone(c.known)}
	empty := len(store.objects) == 0
	var tr trial
	for _, word := range words {
		tr.processes = append(tr.processes, func(gate func(call)) error {
			r, planned := at(nil), false
			var mu sync.Mutex
			var last call // of those that are not reads
			isCheck := func(next call) bool {
				mu.Lock()
				defer mu.Unlock()
				checks := next.op == "read" && last.op == "create" && next.key == last.key ||
					next.op == "list" && (last.op == "create" || last.op == "delete") && (strings.HasPrefix(word, "forget") || !strings.HasSuffix(last.key, repo.ListKind))
				if next.op != "read" {
					last = next
				}
				step := r.Progress.Step()
				return c.checksAtOnce && (checks || step != nil && step.Name == confirming)
			}
			r.Store = hooked{store, func(c call, do func() error) error {
				if isCheck(c) {
					return do()
				} else if empty && planned {
					return do() // the other races cover what follows the making of a repository
				} else if c.op == "list" && r.Progress.Step() != nil && strings.HasPrefix(word, "publish") {
					if planned, c.key = true, "data/"; empty { // a plan looks in meta/ only for what its state names
						c = call{op: "swap", key: repo.PointerName}
					}
				}
				if c.key != probeName {
					gate(c)
				}
				return do()
			}}
			return c.commands[word](t.Context(), r)
		})
	}
	needed := map[repo.Key]string{} // by the listed releases, with the name of one
	var pointer string              // from which that was worked out
	tr.after = func(last call) {
		if now := string(store.objects[repo.PointerName]); now != pointer || len(needed) == 0 {
			pointer = now
			s := h.state()
			clear(needed)
			needed[s.List] = "the pointer"
			for _, release := range s.list.Releases {
				used, err := at(store).readIndex(t.Context(), s, release)
				if needed[release.Seal], needed[release.Index] = release.Name, release.Name; err != nil {
					t.Errorf("%s is listed, and lacks an object: %v", release.Name, err)
				}
				for key := range used {
					needed[key] = release.Name
				}
			}
		}
		for key, by := range needed {
			if key != "" && store.objects[string(key)] == nil {
				t.Errorf("%s is listed, and lacks an object after %v", by, last)
			}
		}
	}
	tr.judge = func(errs []error) {
		outcome := ""
		for i, err := range errs {
			if outcome += map[bool]string{true: "+", false: "-"}[err == nil]; err == nil && words[i] == "publish rival" {
				h.known["new"] = c.contents[words[i]]
			} else if errors.Is(err, repo.ErrDamaged) {
				t.Errorf("%s: %v", words[i], err)
			}
		}
		h.checkWhole()
		judge(outcome + " " + h.summary())
	}
	return tr
}

// It is off because the races of two publishes take minutes. Give it after a change to the steps of a command. See journal/repository.md.
var everyRace = flag.Bool("every-race", false, "try every order of every pair of commands, and not only of those with a forget or a move")

// An outcome has + or - for each command's success, and then the listed releases. Every outcome that is allowed must also occur.
func TestEveryOrderOfTwoCommands(t *testing.T) {
	for _, c := range []struct {
		a, b     string
		empty    bool
		outcomes []string
	}{
		{"publish new", "forget old", false, []string{"++ base new*"}},
		{"point old", "forget old", false, []string{"+- old* base", "-+ base*"}},
		{"point old", "forget base", false, []string{"+- old* base", "++ old*"}},
		{"point old", "point base", false, []string{"++ old* base", "++ old base*"}},
		{"publish old", "forget old", false, []string{"+- old* base", "++ base old*"}},
		{"publish new", "forget new", false, []string{"+- old base new*", "-+ old base*"}},
		{"publish new", "forget base", false, []string{"+- old base new*", "++ old new*"}},
		{"publish new", "point old", false, []string{"++ old* base new", "++ old base new*"}},
		{"publish new", "point new", false, []string{"+- old base new*", "++ old base new*"}},
		{"forget old", "forget old", false, []string{"++ base*"}},
		{"publish new", "publish new", false, []string{"++ old base new*"}},
		{"publish new", "publish rival", false, []string{"+- old base new*", "-+ old base new*"}},
		{"publish new", "publish twin", false, []string{"++ old base new twin*", "++ old base twin new*"}},
		{"publish new", "publish twin", true, []string{"++ new twin*", "++ twin new*"}},
	} {
		t.Run(fmt.Sprint(c.a, ", ", c.b, map[bool]string{true: ", in no repository"}[c.empty]), func(t *testing.T) {
			cast, seen := newCast(t, newMemory(), c.empty), map[string]bool{}
			start := func(t *testing.T) trial {
				return cast.race(t, []string{c.a, c.b}, func(outcome string) {
					if seen[outcome] = true; !slices.Contains(c.outcomes, outcome) {
						t.Errorf("the outcome is %q", outcome)
					}
				})
			}
			if slow := strings.HasPrefix(c.b, "publish") && !c.empty; !*everyRace && (slow || !testsize.Full) {
				someOrders(t, testsize.Pick(10, 100), start)
				return
			}
			someOrders(t, 50, start)
			cast.checksAtOnce = true
			if t.Log(everyOrder(t, start), "orders"); len(seen) < len(c.outcomes) {
				t.Errorf("only these outcomes occurred: %v", seen)
			}
		})
	}
}

// Here a paused forget can outlast a whole publish and another forget, and a paused publish several epochs.
func TestManyCommandsAtOnceHarmNoListedRelease(t *testing.T) {
	cast := newCast(t, newMemory(), false)
	words := []string{"publish new", "publish twin", "publish old", "forget old", "forget old", "forget new", "forget base", "point base"}
	someOrders(t, testsize.Pick(20, 200), func(t *testing.T) trial {
		return cast.race(t, words, func(outcome string) {
			if outcome[1] != '+' || !strings.Contains(outcome, "twin") {
				t.Errorf("nothing stood in the way of twin, but the outcome is %q", outcome)
			}
		})
	})
}

// A gatedFS has its calls on names wait for their turn.
type gatedFS struct {
	disk.FS
	gate func(call)
	// fuse has a rename whose source is gone delete its target, as libfuse does when that is open.
	fuse bool
}

func (g gatedFS) OpenFile(name string, flag int) (disk.File, error) {
	if flag == os.O_RDONLY {
		g.gate(call{op: "read", key: name})
	} else {
		g.gate(call{op: "make", key: name})
	}
	return g.FS.OpenFile(name, flag)
}

func (g gatedFS) ReadDir(name string) ([]string, error) {
	g.gate(call{op: "list"})
	return g.FS.ReadDir(name)
}

func (g gatedFS) Link(from, to string) error {
	g.gate(call{"link", from, to})
	return g.FS.Link(from, to)
}

func (g gatedFS) Rename(from, to string) error {
	g.gate(call{"rename", from, to})
	err := g.FS.Rename(from, to)
	if g.fuse && disk.Missing(err) {
		_ = g.FS.Remove(to)
	}
	return err
}

func (g gatedFS) Remove(name string) error {
	g.gate(call{op: "remove", key: name})
	return g.FS.Remove(name)
}

// swapTrial has each writer add its letter to one object of a folder, so many times. No letter may be lost, and none may appear whose Swap failed.
// fuse says of each writer whether it goes through FUSE.
func swapTrial(t *testing.T, times int, fuse ...bool) trial {
	fsys, ctx, writers := memfs.New(), t.Context(), len(fuse)
	open := func(fsys disk.FS) *storage.Folder {
		folder, err := storage.NewFolder(fsys, "/repo")
		must(t, err)
		return folder
	}
	must(t, open(fsys).Swap(ctx, "pointer", "", []byte("-")))
	tr, written := trial{after: func(call) {}}, make([]int, writers)
	for i := range writers {
		tr.processes = append(tr.processes, func(gate func(call)) error {
			folder := open(gatedFS{fsys, gate, fuse[i]})
			folder.FUSE = fuse[i]
			for try := range times {
				data, version, err := folder.Read(ctx, "pointer")
				if err == nil {
					err = folder.Swap(ctx, "pointer", version, fmt.Appendf(data, "%c%d", 'a'+i, try))
				}
				if err == nil {
					written[i]++
				} else if !errors.Is(err, storage.ErrCondition) {
					return err
				}
			}
			return nil
		})
	}
	tr.judge = func(errs []error) {
		data, _, err := open(fsys).Read(ctx, "pointer")
		must(t, errors.Join(append(errs, err)...))
		for i, n := range written {
			if strings.Count(string(data), string(rune('a'+i))) != n || len(data) == 1 {
				t.Errorf("the writers' successes are %v, and the object is %q", written, data)
			}
		}
	}
	return tr
}

func TestAFoldersSwapLosesNoWrite(t *testing.T) {
	for _, fuse := range [][]bool{{false, false}, {true, true}, {true, false}} {
		t.Log(everyOrder(t, func(t *testing.T) trial { return swapTrial(t, 1, fuse...) }), "orders")
		runs := testsize.Pick(200, 5000)
		if fuse[0] != fuse[1] {
			runs = 200
		}
		someOrders(t, runs, func(t *testing.T) trial { return swapTrial(t, 3, slices.Repeat(fuse, 2)...) })
	}
}

// These are the orders that matter most, and are few enough for every run: one command is paused at some call while the other runs from start to end.
func TestAForgetAtEveryStepOfAPublish(t *testing.T) {
	cast := newCast(t, newMemory(), false)
	for _, words := range [][]string{{"publish new", "forget old"}, {"forget old", "publish new"}, {"publish new", "forget new"}} {
		for pauseAt, paused := 0, true; paused && !t.Failed(); pauseAt++ {
			faketime.Test(t, func(t *testing.T) {
				calls := 0
				paused = false
				cast.race(t, words, func(outcome string) {
					if outcome[:2] == "--" || words[1] != "forget new" && outcome != "++ base new*" {
						t.Errorf("the outcome is %q", outcome)
					}
				}).run(t, func(next []*call) int {
					if next[0] == nil || calls == pauseAt && next[1] != nil {
						paused = paused || next[0] != nil
						return 1
					}
					calls++
					return 0
				})
			})
		}
	}
}
