package repo

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"mete/internal/digest"
	"mete/internal/source"
)

const testEpoch = "0123456789ab"

func named(name string) Release {
	return Release{Name: name, Seal: MetaKey(SealKind, testEpoch, []byte(name)), Index: MetaKey(IndexKind, testEpoch, []byte(name))}
}

func TestNames(t *testing.T) {
	for name, valid := range map[string]bool{
		"2027-01-09": true, "v1.2_rc-3": true, "Current": true, "a.json.1": true, strings.Repeat("a", 200): true,
		"": false, "current": false, "a.json": false, "../up": false, ".hidden": false, "-x": false, "a/b": false, "a b": false, "a\n": false, "é": false, strings.Repeat("a", 201): false,
	} {
		if err := CheckName(name); (err == nil) != valid {
			t.Errorf("CheckName(%q) = %v", name, err)
		}
	}
}

func TestARolloutGoesOnlyToTheNodesThatMatch(t *testing.T) {
	p := Pointer{Current: new(named("old")), Rollout: &Rollout{Release: named("new"), To: "{canary-*,n[1-2]}"}}
	for node, want := range map[string]string{"canary-7": "new", "n2": "new", "n3": "old", "n12": "old", "my-canary-7": "old", "": "old"} {
		if got := p.For(node).Name; got != want {
			t.Errorf("%q gets %s, want %s", node, got, want)
		}
	}
}

func TestParsePointer(t *testing.T) {
	sound, _ := json.Marshal(Pointer{Format: Format, Serial: 7, Current: new(named("mon")), Epoch: testEpoch})
	for _, c := range []struct {
		name, old, new string
		want           error
		writable       bool
	}{
		{name: "sound", writable: true},
		{name: "a field of a later mete", old: `"serial"`, new: `"prints":1,"serial"`},
		{name: "a later format", old: `"format":1,"serial":7`, new: `"format":2,"serial":"x"`, want: source.ErrUnsupported},
		{name: "a web page", old: string(sound), new: "<html>", want: ErrDamaged},
		{name: "other JSON", old: string(sound), new: "{}", want: ErrDamaged},
		{name: "a name that leaves its folder", old: `"mon"`, new: `"../mon"`, want: ErrDamaged},
		{name: "a key that leaves the repository", old: `"meta/`, new: `"../meta/`, want: ErrDamaged},
	} {
		b := []byte(strings.Replace(string(sound), c.old, c.new, 1))
		if _, err := ParsePointer(b); !errors.Is(err, c.want) || err != nil && !source.Fatal(err) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		} else if err == nil && (CheckWritable[Pointer](b) == nil) != c.writable {
			t.Errorf("%s: CheckWritable gives %v", c.name, CheckWritable[Pointer](b))
		}
	}
}

func TestAPlaceLiesInsideItsObject(t *testing.T) {
	key := string(DataKey(digest.Sum{1}, testEpoch, 100))
	for object, valid := range map[string]bool{key + "@0": true, key + "@90": true, key + "@91": false, key + "@-1": false, key: false, "/etc/passwd@0": false, "": false} {
		if p, err := ParsePlace(object, 10); (err == nil) != valid || valid && p.String() != object {
			t.Errorf("ParsePlace(%q) = %v, %v", object, p, err)
		}
	}
}

func TestURL(t *testing.T) {
	for given, want := range map[string]string{
		"s3://a/ref": "s3://a/ref/", "s3://a/what?": "s3://a/what?/", "/srv/ref/": "/srv/ref/", "https://h/ref?sig=a/b": "https://h/ref/?sig=a/b", "https://h": "https://h/",
	} {
		if got := URL(given); got != want {
			t.Errorf("URL(%q) = %q, want %q", given, got, want)
		}
	}
}

func TestNoFlippedBitOfAPointerIsBelieved(t *testing.T) {
	p := Pointer{Format: Format, Serial: 17996, Current: new(named("r2")), Rollout: &Rollout{Release: named("r3"), To: "a*"}, Epoch: testEpoch}
	for _, hashed := range []bool{false, true} {
		if hashed {
			p.DrawWrite()
		}
		sound, _ := json.Marshal(p)
		for bit := -1; bit < 8*len(sound); bit++ {
			reads := 0
			b, err := ReadIntact(func(bool) ([]byte, error) {
				b := slices.Clone(sound)
				if reads++; reads == 1 && bit >= 0 {
					b[bit/8] ^= 1 << (bit % 8)
				}
				return b, nil
			})
			if got, _ := ParsePointer(b); err != nil || !reflect.DeepEqual(got, &p) {
				t.Fatalf("bit %d gives %s, %v", bit, b, err)
			} else if bit < 0 && hashed && reads != 1 {
				t.Errorf("a sound pointer was read %d times", reads)
			}
		}
	}
}
