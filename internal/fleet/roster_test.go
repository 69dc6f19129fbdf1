package fleet

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func testKey(n int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n)) }

func testRoster(peers int) *Roster {
	r := new(Roster)
	for i := range peers {
		key := testKey(i).Public().(ed25519.PublicKey)
		r.Peers = append(r.Peers, Peer{Name: fmt.Sprint("p", i), Addr: fmt.Sprint("10.0.0.1:", i+1), Region: "eu", Zone: "b", Key: key})
	}
	return r
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one that says %q", err, text)
	}
}

func TestHosts(t *testing.T) {
	got, err := parseHosts(strings.NewReader("# the fleet\n\nann  a.example:1\teu-west/b # first\r\nbob [::1]:65535 us\rcy h:2 us/a/r7"))
	want := []Peer{{Name: "ann", Addr: "a.example:1", Region: "eu-west", Zone: "b"}, {Name: "bob", Addr: "[::1]:65535", Region: "us"},
		{Name: "cy", Addr: "h:2", Region: "us", Zone: "a", Rack: "r7"}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestBadHosts(t *testing.T) {
	for hosts, want := range map[string]string{
		"":                                       "at least one peer",
		"a h:1 r\nb h:2":                         "line 2 has 2 fields",
		"../a h:1 r":                             "cannot be a peer's name",
		"a/b h:1 r":                              "cannot be a peer's name",
		"-a h:1 r":                               "cannot be a peer's name",
		strings.Repeat("a", 129) + " h:1 r":      "cannot be a peer's name",
		"a h r":                                  "not an address",
		"a h:0 r":                                "not a port",
		"a h:65536 r":                            "not a port",
		"a h:http r":                             "not a port",
		"a :1 r":                                 "cannot dial",
		"a 0.0.0.0:1 r":                          "cannot dial",
		"a h:1 /z":                               "not a region",
		"a h:1 r//k":                             "not a region",
		"a h:1 r/z/<k>":                          "not a region",
		"a h:1 r/z/k/k":                          "not a region",
		"a h:1 r\nA h:2 r":                       "same name",
		"a h:1 r\nb H:01 r":                      "both listen",
		"a 1.2.3.4:1 r\nb [::ffff:1.2.3.4]:1 r":  "both listen",
		"a h:1 r\n" + strings.Repeat("x", 1<<17): "too long",
		strings.Repeat("a h:1 r\n", MaxPeers+1):  "split it",
	} {
		_, err := parseHosts(strings.NewReader(hosts))
		wantError(t, err, want)
	}
}

func TestBadRosters(t *testing.T) {
	good := string(testRoster(2).encode())
	key := func(i int) string { return FormatPublicKey(testRoster(2).Peers[i].Key) }
	for text, want := range map[string]string{
		"":                                       "malformed",
		good[:len(good)/2]:                       "malformed",
		good + good:                              "text follows",
		"null":                                   "at least one peer",
		strings.Replace(good, "zone", "zome", 1): "zome",
		strings.Replace(good, key(1), key(0), 1): "same key",
		strings.Replace(good, key(1), "AAAA", 1): "has 3 bytes",
		strings.Replace(good, `"p1"`, `"../x"`, 1): "cannot be a peer's name",
	} {
		_, err := parseRoster([]byte(text))
		wantError(t, err, want)
	}
}

func TestIDCoversSeedNamesAndOrderOnly(t *testing.T) {
	for name, tc := range map[string]struct {
		change func(p []Peer)
		same   bool
	}{
		"address": {func(p []Peer) { p[0].Addr = "elsewhere:1" }, true},
		"place":   {func(p []Peer) { p[0].Region, p[0].Zone = "us", "" }, true},
		"name":    {func(p []Peer) { p[0].Name = "q0" }, false},
		"key":     {func(p []Peer) { p[1].Key[31] ^= 1 }, true},
		"order":   {func(p []Peer) { p[0], p[1] = p[1], p[0] }, false},
	} {
		r := testRoster(2)
		tc.change(r.Peers)
		if same := r.ID() == testRoster(2).ID(); same != tc.same {
			t.Errorf("another %s: same ID is %v", name, same)
		}
	}
	seeded := testRoster(2)
	if seeded.Seed = "1"; seeded.ID() == testRoster(2).ID() {
		t.Error("another seed gives the same ID")
	}
}

func FuzzRoster(f *testing.F) {
	f.Add(testRoster(3).encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := parseRoster(text)
		if err != nil {
			return
		}
		if again, err := parseRoster(r.encode()); err != nil || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v came back as %+v, %v", r, again, err)
		}
		for i, p := range r.Peers {
			if found, ok := r.Find(p.Key); !ok || found != i {
				t.Fatalf("the key of peer %d belongs to %d", i, found)
			}
		}
	})
}

func FuzzHosts(f *testing.F) {
	f.Add([]byte("ann a.example:1 eu-west/b # first\nbob [fe80::1%eth0]:2 us\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		peers, err := parseHosts(bytes.NewReader(text))
		if err != nil {
			return
		}
		var hosts bytes.Buffer
		for _, p := range peers {
			fmt.Fprintln(&hosts, p.Name, p.Addr, p.Place())
			if KeyPath("dir", p.Name) != "dir/keys/"+p.Name+".key" || strings.Contains(p.Name, "/") {
				t.Fatalf("the key of %q would leave the folder", p.Name)
			}
		}
		if again, err := parseHosts(&hosts); err != nil || !reflect.DeepEqual(again, peers) {
			t.Fatalf("%+v came back as %+v, %v", peers, again, err)
		}
	})
}

func BenchmarkStartUp(b *testing.B) {
	text, key := testRoster(1000).encode(), testKey(999)
	for b.Loop() {
		r, err := parseRoster(text)
		if err == nil {
			_, err = NewIdentity(r, key)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
