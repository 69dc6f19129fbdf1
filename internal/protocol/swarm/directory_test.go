package swarm

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"mete/internal/wire"
)

func TestOnlyAddressesThatANodeCanHaveAreCalled(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ given, source, want string }{
		{"10.0.0.1:7946", "10.9.9.9:1", "10.0.0.1:7946"},
		{":7946", "10.9.9.9:1", "10.9.9.9:7946"},
		{":7946", "[2001:db8::1]:1", "[2001:db8::1]:7946"},
		{"node-1.example:80", "", "node-1.example:80"},
		{"127.0.0.1:80", "", "127.0.0.1:80"}, {"127.0.1.1:80", "127.0.0.1:1", "127.0.1.1:80"},
		{"127.0.1.1:80", "10.9.9.9:1", "10.9.9.9:80"}, {"[::1]:80", "node:1", "node:80"},
		{"", "10.9.9.9:1", ""}, {":7946", "", ""}, {"node", "", ""}, {"node:0", "", ""}, {"node:65536", "", ""}, {"node:http", "", ""},
		{"a b:80", "", ""}, {"a/b:80", "", ""}, {"::1:80", "", ""},
		{"0.0.0.0:80", "", ""}, {"169.254.1.1:80", "", ""}, {"[::ffff:169.254.1.1]:80", "", ""}, {"[fe80::1%eth0]:80", "", ""}, {"224.0.0.1:80", "", ""},
	} {
		if got := callable(c.given, c.source); got != c.want {
			t.Errorf("%q from %q is called at %q, not %q", c.given, c.source, got, c.want)
		}
	}
}

func TestADirectoryIsBoundedAndHasOneEntryForEachName(t *testing.T) {
	t.Parallel()
	d, random := directory{byName: map[string]int{}}, rand.New(rand.NewPCG(1, 1))
	for n := range 3 * maxCallers {
		name := strconv.Itoa(n)
		if !d.add(name, wire.Node{Address: "a:1"}, 0, random) || d.add(name, wire.Node{Address: "b:1"}, 0, random) {
			t.Fatalf("caller %d was not new exactly once", n)
		}
	}
	if len(d.entries) != maxCallers || len(d.byName) != maxCallers {
		t.Errorf("it keeps %d entries under %d names", len(d.entries), len(d.byName))
	}
}
