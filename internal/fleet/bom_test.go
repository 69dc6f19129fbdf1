package fleet

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestFilesSavedOnWindowsMeanTheSame(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]encoding.Encoding{
		"UTF-8":    unicode.UTF8BOM,
		"UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
		"UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			encode := func(text []byte, err error) []byte {
				if err == nil {
					text, err = e.NewEncoder().Bytes(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")))
				}
				if err != nil {
					t.Fatal(err)
				}
				return text
			}
			dir, hosts := t.TempDir(), []byte("a 10.0.0.1:7946 eu\nb 10.0.0.2:7946 us/b\n")
			roster, err := Init(bytes.NewReader(hosts), dir)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := Init(bytes.NewReader(encode(hosts, nil)), dir); !reflect.DeepEqual(got, roster) {
				t.Errorf("the hosts give %v, %v", got, err)
			}
			for _, path := range []string{RosterPath(dir), KeyPath(dir, "a")} {
				if err := os.WriteFile(path, encode(os.ReadFile(path)), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if got, err := Load(RosterPath(dir)); !reflect.DeepEqual(got, roster) {
				t.Errorf("the roster is %v, %v", got, err)
			}
			if key, err := LoadKey(KeyPath(dir, "a")); err != nil || !roster.Peers[0].Key.Equal(key.Public()) {
				t.Errorf("the key is not the roster's: %v", err)
			}
		})
	}
}
