package overrides

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"mete/internal/disk"
)

func parse(t *testing.T, text string) *Rules {
	t.Helper()
	rs, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return rs
}

// plain returns an entry as a umask of 022 makes it. A folder's name ends in a slash.
func plain(name string) Entry {
	if name, isFolder := strings.CutSuffix(name, "/"); isFolder {
		return Entry{Name: name, Folder: true, Base: disk.Access{Perm: 0o755}}
	}
	return Entry{Name: name, Base: disk.Access{Perm: 0o644}}
}

func TestTheNearestRuleWinsHoweverTheFileWasSaved(t *testing.T) {
	const text = `# the lab's
** group=7
raw/** folder-mode=750 file-mode=640 # embargo
./raw/open mode=644
"raw/two words"/** mode=700
raw/open owner=5
key file-mode=600
was-folder folder-mode=744
. mode=2750
`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), wide, strings.TrimSpace(text)} {
		rs := parse(t, saved)
		for name, want := range map[string]disk.Access{
			"/": {Perm: 0o2750, Group: 7}, "rawer": {Perm: 0o644, Group: 7}, "raw/": {Perm: 0o750, Group: 7}, "raw/a/b": {Perm: 0o640, Group: 7},
			"raw/open": {Perm: 0o644, Owner: 5, Group: 7}, "raw/two words/c": {Perm: 0o700, Group: 7},
			"key/": {Perm: 0o700, Group: 7}, "was-folder": {Perm: 0o600, Group: 7},
		} {
			if got := rs.Apply(plain(name)); got != want {
				t.Errorf("%s gets %+v, want %+v", name, got, want)
			}
		}
		if got := string(rs.Text()); got != text {
			t.Errorf("it is written back as %q", got)
		}
	}
}

func TestABadLineIsRefusedByItsNumber(t *testing.T) {
	for _, bad := range []string{"db", "db 600", "db mode=68", "db mode=7", "db mode=17777", "db mode=", "db colour=red", "two words mode=600", "*.key mode=600",
		"a/*/b mode=600", "/etc mode=600", "../a mode=600", "a//b mode=600", `"open mode=600`, `"a"b mode=600`, `"" mode=600`, "db owner=-1", "db owner=4294967295",
		"db group=no-such-group-here", "db acl=u:1:r--", "db acl=g::rz", "db acl=o::r--,g::r--", "a default-acl=g::r-x", "\x00\x00\x00", "# old Mac\rdb mode=600"} {
		if rs, err := Parse([]byte(". mode=700\n" + bad + "\n")); rs != nil || err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q gives %v", bad, err)
		}
	}
}

func TestARuleForATreeGivesNoMoreThanADefaultList(t *testing.T) {
	e := Entry{Name: "new", Base: disk.Access{Perm: 0o640}, Capped: true}
	for text, want := range map[string]fs.FileMode{"** mode=664": 0o640, "** mode=400": 0o400, "new mode=644": 0o644} {
		if got := parse(t, text).Apply(e).Perm; got != want {
			t.Errorf("%q gives %o", text, got)
		}
	}
}

// record has the operator change some of the names, and checks that the text then gives each just what it has.
func record(t *testing.T, rs *Rules, names []string, change func(name string, a *disk.Access)) *Rules {
	t.Helper()
	var entries []Observed
	want := map[string]disk.Access{}
	for _, name := range names {
		e := Observed{Entry: plain(name), Fit: func(perm fs.FileMode) fs.FileMode { return perm }}
		before := rs.Apply(e.Entry)
		after := before
		change(name, &after)
		e.Stated, want[name] = Changes(before, after, e.Folder), after
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b Observed) int { return strings.Compare(a.Name, b.Name) })
	rs.Record(slices.Values(entries))
	rs = parse(t, string(rs.Text()))
	for name, a := range want {
		if got := rs.Apply(plain(name)); got != a {
			t.Fatalf("%q gets %+v, want %+v, from\n%s", name, got, a, rs.Text())
		}
	}
	return rs
}

func TestChangesTakeFewLinesAndOpenNothingElse(t *testing.T) {
	names := []string{"/", "README", "raw/", "raw/deep/", "docs/", "docs/a", "docs/b"}
	for i := range 100 {
		names = append(names, fmt.Sprintf("raw/%02d", i), fmt.Sprintf("raw/deep/%02d", i))
	}
	where := func(chosen func(name string) bool, change func(a *disk.Access)) func(string, *disk.Access) {
		return func(name string, a *disk.Access) {
			if chosen(name) {
				change(a)
			}
		}
	}
	below := func(prefix string, but ...string) func(string) bool {
		return func(name string) bool { return strings.HasPrefix(name, prefix) && !slices.Contains(but, name) }
	}
	closing := func(a *disk.Access) { a.Perm &= 0o700 }
	for name, c := range map[string]struct {
		changes []func(string, *disk.Access)
		want    string
	}{
		"chmod -R":        {[]func(string, *disk.Access){where(below(""), closing)}, "** folder-mode=700 file-mode=600\n"},
		"of one folder":   {[]func(string, *disk.Access){where(below("raw/"), closing)}, "raw/** folder-mode=700 file-mode=600\n"},
		"chgrp -R":        {[]func(string, *disk.Access){where(below(""), func(a *disk.Access) { a.Group = 9 })}, "** group=9\n"},
		"two files":       {[]func(string, *disk.Access){where(below("docs/", "docs/"), closing)}, "docs/a file-mode=600\ndocs/b file-mode=600\n"},
		"all but one":     {[]func(string, *disk.Access){where(below("raw/deep/", "raw/deep/", "raw/deep/07"), closing)}, "raw/deep/07 file-mode=644\nraw/deep/** file-mode=600\n"},
		"seen half way":   {[]func(string, *disk.Access){where(func(name string) bool { return name < "raw/50" }, closing), where(below(""), closing)}, "** folder-mode=700 file-mode=600\n"},
		"after a folder":  {[]func(string, *disk.Access){where(below("raw/"), closing), where(below(""), closing)}, "raw/** folder-mode=700 file-mode=600\n** folder-mode=700 file-mode=600\n"},
		"after a file":    {[]func(string, *disk.Access){where(below("docs/a"), closing), where(below(""), closing)}, "docs/a file-mode=600\n** folder-mode=700 file-mode=600\n"},
		"and then undone": {[]func(string, *disk.Access){where(below(""), closing), where(below(""), func(a *disk.Access) { a.Perm |= a.Perm & 0o500 >> 3 })}, "** folder-mode=750 file-mode=640\n"},
	} {
		t.Run(name, func(t *testing.T) {
			rs := parse(t, "")
			for _, change := range c.changes {
				rs = record(t, rs, names, change)
			}
			if got := strings.TrimPrefix(string(rs.Text()), heading); c.want != "" && got != c.want || strings.Count(got, "\n") > 8 {
				t.Errorf("the lines are\n%s", got)
			}
		})
	}
	opened := record(t, parse(t, "** file-mode=600"), names, where(below("raw/deep/", "raw/deep/", "raw/deep/07"), func(a *disk.Access) { a.Perm = 0o644 }))
	if got := opened.Apply(plain("raw/deep/later")).Perm; got != 0o600 {
		t.Errorf("after most files were opened, a new one gets %o", got)
	}
}

// However a recursive command is cut into looks, it holds for names that come later, and under a default list for every version.
func TestARecursiveCommandThatIsSeenInPartsBecomesOneRule(t *testing.T) {
	names := []string{"/", "README"}
	for _, folder := range []string{"calls/", "raw/", "raw/deep/", "tiny/"} {
		names = append(names, folder)
		for i := range map[string]int{"calls/": 30, "raw/": 5, "raw/deep/": 20, "tiny/": 1}[folder] {
			names = append(names, fmt.Sprintf("%s%02d", folder, i))
		}
	}
	handedDown, _ := disk.ParseACL("g::r-x,g:90:r-x", false)
	granted, _ := disk.ParseACL("g::r-x,g:89:r--,g:90:r-x", false)
	capped := func(name string) Entry {
		e := plain(name)
		e.Base.Perm, e.Base.ACL, e.Capped = e.Base.Perm&^0o007, handedDown, true
		return e
	}
	for command, change := range map[string]func(*disk.Access){
		"chmod g-r,o-r": func(a *disk.Access) { a.Perm &^= 0o044 },
		"chmod g+w":     func(a *disk.Access) { a.Perm |= 0o020 },
		"chgrp":         func(a *disk.Access) { a.Group = 9 },
		"setfacl":       func(a *disk.Access) { a.ACL = granted },
	} {
		for seed := range uint64(60) {
			rng, rs, entry := rand.New(rand.NewPCG(seed, 0)), parse(t, ""), []func(string) Entry{plain, capped}[seed%2]
			for done := 0; done < len(names); {
				done = min(done+1+rng.IntN(1+int(seed)), len(names))
				var entries []Observed
				for i, name := range names {
					e := Observed{Entry: entry(name), Fit: func(perm fs.FileMode) fs.FileMode { return perm }}
					want := e.Base
					if i < done {
						change(&want)
					}
					e.Stated = Changes(rs.Apply(e.Entry), want, e.Folder)
					entries = append(entries, e)
				}
				slices.SortFunc(entries, func(a, b Observed) int { return strings.Compare(a.Name, b.Name) })
				rs.Record(slices.Values(entries))
				rs = parse(t, string(rs.Text()))
			}
			text := strings.TrimPrefix(string(rs.Text()), heading)
			for _, name := range append([]string{"new", "new/", "new/a", "raw/new", "tiny/new/"}, names...) {
				want := entry(name).Base
				if change(&want); rs.Apply(entry(name)) != want || strings.Count(text, "\n") != 1 {
					t.Fatalf("%s, seed %d: %q gets %+v from\n%s", command, seed, name, rs.Apply(entry(name)), text)
				}
			}
			stricter := Entry{Name: "raw/secret", Base: disk.Access{Perm: 0o600}, Capped: true}
			if got := rs.Apply(stricter); got.Perm != 0o600 {
				t.Fatalf("%s, seed %d: a file that another default list has closed gets %+v from\n%s", command, seed, got, text)
			}
		}
	}
}

func TestFilesThatAreOpenedInAClosedFolderOpenNoLaterOne(t *testing.T) {
	names := []string{"/", "a", "b", "c", "d", "e"}
	rs := record(t, parse(t, "** folder-mode=700 file-mode=600"), names, func(name string, a *disk.Access) {
		if name != "/" {
			a.Perm = 0o644
		}
	})
	if got := rs.Apply(plain("later")).Perm; got != 0o600 {
		t.Errorf("it gets %o from\n%s", got, rs.Text())
	}
}

func TestAnyChangesAreRecordedExactly(t *testing.T) {
	steps := []string{"a", "a.b", "b c", "**", "#", "\"", "\xff\n", "é"}
	list, _ := disk.ParseACL("u:7:r--,g::---,g:8:rw-", false)
	handedDown, _ := disk.ParseACL("u::rwx,g::r-x,o::---", true)
	for seed := range uint64(100) {
		rng, set := rand.New(rand.NewPCG(seed, 0)), map[string]bool{"/": true}
		for i := range rng.IntN(200) {
			dir := ""
			for range rng.IntN(4) {
				dir += steps[rng.IntN(1+int(seed)%len(steps))] + "/"
				set[dir] = true
			}
			set[fmt.Sprint(dir, "f", i)] = true
		}
		names, rs := slices.Sorted(maps.Keys(set)), parse(t, "")
		for range 6 {
			prefix, kind, n, skipped := strings.TrimPrefix(names[rng.IntN(1+rng.IntN(len(names)))], "/"), rng.IntN(5), rng.IntN(3), []int{1 << 30, 40, 2}[rng.IntN(3)]
			rs = record(t, rs, names, func(name string, a *disk.Access) {
				switch {
				case !strings.HasPrefix(name, prefix) || rng.IntN(skipped) == 0:
				case kind == 0:
					a.Group = n
				case kind == 1:
					a.ACL = []string{"", list, "garbled"}[n]
				case kind == 2 && strings.HasSuffix(name, "/"):
					a.DefaultACL = []string{"", handedDown, ""}[n]
				default:
					a.Perm = a.Perm&0o700 | []fs.FileMode{0, 0o040, 0o044}[n]
				}
			})
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("raw/** mode=750 # why\n\"a b\" acl=u:1:r--,g::--- owner=3\n** mode=644 despite=640/none\n")
	f.Fuzz(func(t *testing.T, text string) {
		rs, err := Parse([]byte(text))
		if err != nil {
			return
		}
		for _, l := range rs.selected {
			var back line
			back.text = strings.Join(l.words(), " ")
			if err := back.parse(); err != nil || back.selector != l.selector || back.rule != l.rule || !slices.Equal(back.despite, l.despite) {
				t.Fatalf("%q is written as %q (%v)", l.text, back.text, err)
			}
		}
	})
}

func TestARevokedDefaultListReachesNoLaterFolder(t *testing.T) {
	names := []string{"/", "README", "raw/", "raw/deep/", "raw/a", "raw/b", "raw/c", "raw/d"}
	for _, tree := range []string{"**", "raw/**"} {
		rs := record(t, parse(t, tree+" default-acl=u::rwx,u:7:rwx,g::r-x,m::rwx,o::r-x"), names, func(name string, a *disk.Access) {
			if strings.HasPrefix(name, "raw/") {
				a.DefaultACL = ""
			}
		})
		if rs.Apply(plain("raw/later/")).DefaultACL != "" {
			t.Errorf("it gets one from\n%s", rs.Text())
		}
	}
}
