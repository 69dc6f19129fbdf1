package textfile

import (
	"io"
	"strings"
	"testing"
)

func TestAMarkIsNotText(t *testing.T) {
	for name, c := range map[string]struct{ saved, want string }{
		"plain":      {"hé\r\n", "hé\r\n"},
		"empty":      {"", ""},
		"one byte":   {"a", "a"},
		"only mark":  {"\xef\xbb\xbf", ""},
		"UTF-8":      {"\xef\xbb\xbfhé", "hé"},
		"UTF-16 LE":  {"\xff\xfeh\x00\xe9\x00", "hé"},
		"UTF-16 BE":  {"\xfe\xff\x00h\x00\xe9", "hé"},
		"not UTF-8":  {"caf\xe9.txt", "caf\xe9.txt"},
		"later mark": {"a\xef\xbb\xbf", "a\xef\xbb\xbf"},
	} {
		if got, err := io.ReadAll(NewReader(strings.NewReader(c.saved))); err != nil || string(got) != c.want {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}
