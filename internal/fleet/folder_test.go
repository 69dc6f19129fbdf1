package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

const twoHosts = "ann h:1 eu\nbob h:2 us/a\n"

func mustInit(t *testing.T, dir string) *Roster {
	t.Helper()
	r, err := Init(strings.NewReader(twoHosts), dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// checkFolder fails unless the roster on disk has so many peers, each with its secret key.
func checkFolder(t *testing.T, dir string, peers int) {
	t.Helper()
	r, err := Load(RosterPath(dir))
	if err != nil || len(r.Peers) != peers {
		t.Fatalf("roster %+v, %v; want %d peers", r, err, peers)
	}
	for _, p := range r.Peers {
		key, err := LoadKey(KeyPath(dir, p.Name))
		if err != nil || !p.Key.Equal(key.Public()) {
			t.Fatalf("%s has no key that matches the roster: %v", p.Name, err)
		}
		if info, err := os.Stat(KeyPath(dir, p.Name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the key of %s is not private: %v, %v", p.Name, info, err)
		}
	}
}

func TestInitRebuildsALostRosterFromTheKeys(t *testing.T) {
	dir := t.TempDir()
	before := mustInit(t, dir)
	if err := os.Remove(RosterPath(dir)); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(mustInit(t, dir).Peers, before.Peers) {
		t.Error("the keys changed")
	}
	checkFolder(t, dir, 2)
}

func TestEachChangeOfSeatsOrKeysDrawsASeed(t *testing.T) {
	dir := t.TempDir()
	last := mustInit(t, dir)
	expect := func(what string, drawn bool, change func() (*Roster, error)) {
		t.Helper()
		if _, err := change(); err != nil {
			t.Fatal(err)
		}
		r, err := Load(RosterPath(dir))
		if err != nil || r.Seed == "" || (r.Seed != last.Seed) != drawn {
			t.Fatalf("after %s the seed went from %q to %+v, %v", what, last.Seed, r, err)
		}
		last = r
	}
	initWith := func(hosts string) func() (*Roster, error) {
		return func() (*Roster, error) { return Init(strings.NewReader(hosts), dir) }
	}
	expect("the same hosts", false, initWith(twoHosts))
	expect("a move", false, initWith("ann there:1 mars\nbob there:2 mars"))
	expect("a new order", true, initWith("bob there:2 mars\nann there:1 mars"))
	expect("a new seat", true, func() (*Roster, error) { return Add(dir, Peer{Name: "cy", Addr: "h:3", Region: "eu"}) })
	expect("a removal", true, func() (*Roster, error) { return Remove(dir, "cy") })
	expect("a new key", true, func() (*Roster, error) { return Rekey(dir, "ann", nil) })
	expect("the same key", false, func() (*Roster, error) { return Rekey(dir, "ann", last.Peers[1].Key) })
}

func TestChangesAtOnceAreAllKept(t *testing.T) {
	dir := t.TempDir()
	mustInit(t, dir)
	var group errgroup.Group
	for i := range 8 {
		group.Go(func() error {
			_, err := Add(dir, Peer{Name: fmt.Sprint("new", i), Addr: fmt.Sprint("new:", i+1), Region: "eu"})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	checkFolder(t, dir, 10)
}

func TestAnInterruptedRekeyCanBeRunAgain(t *testing.T) {
	dir := t.TempDir()
	before := mustInit(t, dir)
	if _, err := Rekey(dir, "bob", nil); err != nil {
		t.Fatal(err)
	}
	// As if the power had failed just before the roster was replaced.
	if err := os.WriteFile(RosterPath(dir), before.encode(), 0o644); err != nil {
		t.Fatal(err)
	}
	_, err := Init(strings.NewReader(twoHosts), dir)
	wantError(t, err, "mete fleet rekey bob")
	if _, err := Rekey(dir, "bob", nil); err != nil {
		t.Fatal(err)
	}
	checkFolder(t, dir, 2)
}

func TestAHostThatInitDropsDoesNotGetItsKeyBack(t *testing.T) {
	dir := t.TempDir()
	before := mustInit(t, dir)
	if _, err := Init(strings.NewReader("ann h:1 eu"), dir); err != nil {
		t.Fatal(err)
	}
	after := mustInit(t, dir)
	if !after.Peers[0].Key.Equal(before.Peers[0].Key) || after.Peers[1].Key.Equal(before.Peers[1].Key) {
		t.Error("want ann's key kept, and a new one for bob")
	}
	if retired, _ := os.ReadDir(filepath.Join(dir, "retired")); len(retired) != 1 {
		t.Errorf("retired/ holds %v", retired)
	}
	checkFolder(t, dir, 2)
}
