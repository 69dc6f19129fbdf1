package place

import (
	"maps"
	"slices"
	"testing"
)

func TestAPlaceIsWrittenAsItWasRead(t *testing.T) {
	for text, want := range map[string]Place{"eu": {"eu", "", ""}, "eu/b": {"eu", "b", ""}, "eu/b/r7": {"eu", "b", "r7"}} {
		if got := Parse(text); got != want || got.String() != text {
			t.Errorf("%s became %#v, and then %s", text, got, got)
		}
	}
}

func mapOf(counts map[string]int, liars bool) *Map {
	var members []Place
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		members = append(members, slices.Repeat([]Place{Parse(text)}, counts[text])...)
	}
	return NewMap(members, liars, Sizes{})
}

func TestWhichBordersCount(t *testing.T) {
	racks := map[string]int{"eu/a/1": 8, "eu/a/2": 8, "eu/a/3": 7, "eu/a/4": 7, "eu/a": 1, "eu/b/1": 8}
	for name, c := range map[string]struct {
		members map[string]int
		liars   bool
		a, b    string
		want    Distance
	}{
		"two regions":                  {map[string]int{"eu/a": 1, "us/a": 1}, false, "eu/a", "us/a", OtherRegion},
		"large zones":                  {map[string]int{"eu/a": 48, "eu/b": 16}, false, "eu/a", "eu/b", OtherSite},
		"large zones among liars":      {map[string]int{"eu/a": 48, "eu/b": 16}, true, "eu/a", "eu/b", SameSite},
		"a region of 63":               {map[string]int{"eu/a": 47, "eu/b": 16}, false, "eu/a", "eu/b", SameSite},
		"a small zone and the largest": {map[string]int{"eu/a": 20, "eu/b": 40, "eu/c": 15}, false, "eu/b", "eu/c", SameSite},
		"a small zone and another":     {map[string]int{"eu/a": 20, "eu/b": 40, "eu/c": 15}, false, "eu/a", "eu/c", OtherSite},
		"a zone with no member":        {map[string]int{"eu/a": 20, "eu/b": 50}, false, "eu/b", "eu/c", SameSite},
		"a region with no member":      {map[string]int{"eu/a": 70}, false, "us/a", "us/b", SameSite},
		"a sliver of a region":         {map[string]int{"eu/a": 241, "eu/b": 16}, false, "eu/a", "eu/b", SameSite},
		"a sliver of a fleet":          {map[string]int{"eu/a": 32, "eu/b": 32, "us": 961}, false, "eu/a", "eu/b", SameSite},
		"one rack":                     {racks, false, "eu/a/1", "eu/a/1", SameRack},
		"large racks":                  {racks, false, "eu/a/1", "eu/a/2", SameZone},
		"large racks among liars":      {racks, true, "eu/a/1", "eu/a/2", SameRack},
		"a small rack and a large":     {racks, false, "eu/a/1", "eu/a/3", SameZone},
		"small racks":                  {racks, false, "eu/a/3", "eu/a/4", SameRack},
		"a small rack and none":        {racks, false, "eu/a/3", "eu/a", SameRack},
		"one name in two zones":        {racks, false, "eu/a/1", "eu/b/1", SameSite},
	} {
		m, a, b := mapOf(c.members, c.liars), Parse(c.a), Parse(c.b)
		if there, back := m.Distance(a, b), m.Distance(b, a); there != c.want || back != c.want {
			t.Errorf("%s: the distance is %d, and %d back, not %d", name, there, back, c.want)
		}
	}
}
