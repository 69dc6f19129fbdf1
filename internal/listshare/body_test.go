package listshare

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/spool"
)

func sample() source.Listing {
	return source.Listing{
		Files: []dataset.File{
			{Name: "a", Size: 3, Object: "/t/a", Version: `"1"`, Mode: 0o640, ModTime: 5, Written: 7, Dated: true, Checksum: dataset.NewChecksum(dataset.MD5, strings.Repeat("ab", 16))},
			{Name: "d", Mode: fs.ModeDir | 0o750},
			{Name: "d/link", Mode: fs.ModeSymlink, Link: dataset.LinkTo("../a")},
		},
		Pages:   []source.Page{{Kind: source.FolderPage, Entries: 2, Sum: dataset.Hash{1}}, {Kind: source.FolderPage, Name: "d/", Entries: 1}, {Kind: source.FilePage, Name: "a"}},
		Crowds:  []source.Page{{Kind: source.FolderPage, Name: "d/", Entries: 5000}},
		TopMode: 0o700, Complete: true, Gaps: []string{"a gap"}, Walk: dataset.Hash{2}, Heads: 4, PastCaches: true, Hides: backend.HidesAnyName,
		Mounts: []string{"", "d/"}, DeadLinks: []string{"d/link"}, HasSeal: true, Portable: true,
	}
}

func encoded(t testing.TB, l source.Listing) []byte {
	b, err := encode(l, signs{Marker: dataset.Hash{3}, Seal: dataset.Hash{4}, Servers: dataset.Hash{5}})
	if err != nil {
		t.Fatal(err)
	}
	defer b.close()
	data, _ := io.ReadAll(b.reader())
	return data
}

func TestEveryPartOfAListingTravels(t *testing.T) {
	want := sample()
	// A listing with the first two is not Portable, and the rest are each node's own.
	local := []string{"Lagging", "MayLag", "Origin", "LedAway", "Address", "Asked", "Disown", "NeedsSeal"}
	for field, value := range reflect.ValueOf(want).Fields() {
		if value.IsZero() != slices.Contains(local, field.Name) {
			t.Errorf("decide whether %s travels between nodes; a guard may depend on it", field.Name)
		}
	}
	if got, seen, err := decode(bytes.NewReader(encoded(t, want))); err != nil || seen != (signs{dataset.Hash{3}, dataset.Hash{4}, dataset.Hash{5}}) || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}
}

func TestAListingThatNoVaultCouldGiveIsRefused(t *testing.T) {
	add := func(f dataset.File) func(*source.Listing) {
		return func(l *source.Listing) { l.Files = append(l.Files, f) }
	}
	for name, spoil := range map[string]func(*source.Listing){
		"a name that climbs":       add(dataset.File{Name: "z/../../x", Version: "1"}),
		"a name that is too long":  add(dataset.File{Name: strings.Repeat("z", 300), Version: "1"}),
		"a file below a link":      add(dataset.File{Name: "d/link/x", Version: "1"}),
		"a name twice":             add(dataset.File{Name: "d/link", Version: "1"}),
		"a link with no target":    add(dataset.File{Name: "z", Mode: fs.ModeSymlink}),
		"a file with a target":     add(dataset.File{Name: "z", Version: "1", Link: dataset.LinkTo("a")}),
		"a setuid file":            add(dataset.File{Name: "z", Version: "1", Mode: fs.ModeSetuid | 0o755}),
		"a device":                 add(dataset.File{Name: "z", Version: "1", Mode: fs.ModeIrregular}),
		"a negative size":          add(dataset.File{Name: "z", Version: "1", Size: -1}),
		"a read that is unpinned":  add(dataset.File{Name: "z", Size: 1}),
		"a seal's table":           add(dataset.File{Name: "z", Version: "1", Seal: true}),
		"the seal":                 func(l *source.Listing) { l.Files[0].Name = seal.TreeName },
		"a single file":            func(l *source.Listing) { l.Files = []dataset.File{{Version: "1"}} },
		"a page outside the tree":  func(l *source.Listing) { l.Pages[1].Name = "../" },
		"a file's page outside":    func(l *source.Listing) { l.Pages[2].Name = "../a" },
		"pages out of order":       func(l *source.Listing) { slices.Reverse(l.Pages) },
		"a page that is a sign":    func(l *source.Listing) { l.Pages[2].Kind = source.SealPage },
		"no page":                  func(l *source.Listing) { l.Pages = nil },
		"a warning with an escape": func(l *source.Listing) { l.Gaps[0] = "\x1b[2J" },
		"too many warnings":        func(l *source.Listing) { l.Gaps = make([]string, mostGaps+1) },
		"mounts out of order":      func(l *source.Listing) { slices.Reverse(l.Mounts) },
		"a setgid top":             func(l *source.Listing) { l.TopMode |= fs.ModeSetgid },
	} {
		l := sample()
		spoil(&l)
		if _, _, err := decode(bytes.NewReader(encoded(t, l))); !errors.Is(err, errMalformed) {
			t.Errorf("with %s, the error is %v", name, err)
		}
	}
}

func TestAListingThatIsCutShortIsRefused(t *testing.T) {
	var cut bytes.Buffer
	l := sample()
	spool.Write(&cut, (*record).fields, slices.Values([]record{{kind: fileRecord, file: l.Files[0]}, {kind: pageRecord, page: l.Pages[0]}}))
	if _, _, err := decode(&cut); !errors.Is(err, errMalformed) {
		t.Errorf("the error is %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encoded(f, sample()))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, _, err := decode(bytes.NewReader(data))
		if err != nil {
			return
		}
		if again, _, err := decode(bytes.NewReader(encoded(t, l))); err != nil || !reflect.DeepEqual(again, l) {
			t.Errorf("%+v comes back as %+v (%v)", l, again, err)
		}
	})
}
