package stage

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func spelled(hosts []Host) string {
	var words []string
	for _, h := range hosts {
		words = append(words, strings.TrimSuffix(h.Name+"="+h.Place, "="+defaultPlace))
	}
	return strings.Join(words, " ")
}

var goodLists = map[string]string{
	"a,b":                                   "a b",
	"n[1-3,7],gpu":                          "n1 n2 n3 n7 gpu",
	"n[08-10]":                              "n08 n09 n10",
	"n[9-10].example":                       "n9.example n10.example",
	"r[1-2]n[1-2]=eu/b":                     "r1n1=eu/b r1n2=eu/b r2n1=eu/b r2n2=eu/b",
	"ada@10.0.0.[1-2],::1":                  "ada@10.0.0.1 ada@10.0.0.2 ::1",
	"# rack 1\na # old [\r\n#b\rc":          "a c",
	"a slots=4 max_slots=8\nb\tslots = 2\n": "a b",
	"a\na\nb\nb\nn[1-2],n2":                 "a b n1 n2",
	"\ufeffa\r\nb, c,\r\n":                  "a b c",
}

var badLists = map[string]string{
	"":                           "no host",
	"a,ada@A":                    "named twice",
	"a=eu,a=us":                  "named twice",
	"# a":                        "no host",
	"n[1-":                       "lacks its ]",
	"n[]":                        "not a number",
	"n[3-1]":                     "rising range",
	"n[[1]]":                     "not a number",
	"n[1-1000],one-more":         "more than 1000",
	"n[0-9223372036854775807]":   "more than 1000",
	"[1-999][1-999][1-999]":      "more than 1000",
	strings.Repeat("[1]", 1<<16): "too long",
	"-oProxyCommand":             "cannot be",
	"-l@a":                       "cannot be",
	"a;reboot":                   "cannot be",
	"$(id)@a":                    "cannot be",
	"fe80::1%$(id)":              "cannot be",
	"a=":                         "not a region",
}

func TestParseHosts(t *testing.T) {
	t.Parallel()
	for list, want := range goodLists {
		if hosts, err := ParseHosts(list); spelled(hosts) != want {
			t.Errorf("%q: got %q and %v, want %q", list, spelled(hosts), err, want)
		}
	}
	for list, want := range badLists {
		if _, err := ParseHosts(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", list, err, want)
		}
	}
	if hosts, err := ParseHosts("n[1-1000]"); len(hosts) != MaxHosts {
		t.Errorf("at the limit: %v", err)
	}
}

func FuzzParseHosts(f *testing.F) {
	for _, lists := range []map[string]string{goodLists, badLists} {
		for list := range lists {
			f.Add(list[:min(len(list), 100)])
		}
	}
	plain := regexp.MustCompile(`^[\w:][\w.:@-]*$`)
	f.Fuzz(func(t *testing.T, list string) {
		hosts, err := ParseHosts(list)
		if err != nil {
			return
		}
		if len(hosts) > MaxHosts || slices.ContainsFunc(hosts, func(h Host) bool { return !plain.MatchString(h.Name) }) {
			t.Fatalf("accepted %q", spelled(hosts))
		}
		if again, err := ParseHosts(spelled(hosts)); !slices.Equal(again, hosts) {
			t.Fatalf("%q became %q: %v", spelled(hosts), spelled(again), err)
		}
	})
}
