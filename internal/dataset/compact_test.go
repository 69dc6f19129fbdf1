package dataset

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"mete/internal/spool"
)

func manyFiles(tag string) (files []File) {
	for i := range shortList {
		f := File{Name: fmt.Sprintf("%s/%05d", tag, i), Size: int64(i), Version: fmt.Sprint("v\xff", i), ModTime: int64(-i), Mode: 0o644, Dated: i%2 == 0}
		f.Object = []string{"/top/" + f.Name, "/elsewhere?1", ""}[i%3]
		f.Checksum = []Checksum{{}, NewChecksum(CRC32, fmt.Sprintf("%08x", i))}[i%2]
		files = append(files, f)
	}
	return append(files, File{Name: tag + "/link", Mode: fs.ModeSymlink, Link: LinkTo("00001")}, File{Name: ".mete.seal", Seal: true})
}

// A field that Fields left out would be lost from every listing and record.
func TestFieldsHasAllOfAFile(t *testing.T) {
	t.Parallel()
	want := append(manyFiles("a"), File{"name", 1, "object", "version", NewChecksum("new", "no hex").WithParts("5,1").WithPresumed(true), LinkTo("link"), 2, 3, 7, true, true, true, true, true})
	list := spool.New((*File).Fields)
	for _, f := range want {
		list.Add(f)
	}
	var got []File
	if err := list.Each(func(f File) error { got = append(got, f); return nil }); err != nil || !slices.Equal(got, want) {
		t.Errorf("the files came back changed: %v", err)
	}
	if size := unsafe.Sizeof(File{}); size > 104 {
		t.Errorf("a File has grown to %d bytes, which every list pays for every file", size)
	}
}

func TestAChecksumKeepsItsFieldsAndItsJSON(t *testing.T) {
	t.Parallel()
	seen := map[Checksum]bool{}
	for _, algorithm := range []string{"", SHA256, VaultMD5, GitSHA1(7)} {
		for _, sum := range []string{"", "00ff", "00FF", "abc", "\x00\xff"} {
			for _, parts := range []string{"", "5,1"} {
				for _, presumed := range []bool{false, true} {
					want := ChecksumFields{algorithm, sum, parts, presumed}
					c := want.Pack()
					if got := (ChecksumFields{c.Algorithm(), c.Sum(), c.Parts(), c.Presumed()}); got != want || seen[c] {
						t.Errorf("%+v became %+v, or equals another", want, got)
					}
					seen[c] = true
				}
			}
		}
	}
	const stored = `{"Algorithm":"crc32","Sum":"01020304","Parts":"8","Presumed":true}` // as earlier releases wrote it
	var c Checksum
	err := json.Unmarshal([]byte(stored), &c)
	if again, _ := json.Marshal(c); err != nil || string(again) != stored || c.Sum() != "01020304" {
		t.Errorf("%s became %s: %v", stored, again, err)
	}
}

func TestARefusalNamesItsLimit(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{strings.Repeat("a/", 1024) + "a": "2048 bytes", "a/" + strings.Repeat("a", 256): "255 bytes", "a\xff": "UTF-8", "../a": "inside the output"} {
		if err := CheckName(name); err == nil || !strings.Contains(err.Error(), want) || len(err.Error()) > 400 {
			t.Errorf("%.20q: %v", name, err)
		}
	}
	if longest := strings.Repeat(strings.Repeat("a", 255)+"/", 7) + "a/" + strings.Repeat("a", 254); len(longest) != MaxPathBytes || !ValidName(longest) {
		t.Error("a name at both limits is refused")
	}
	var entries, text Tally
	for range MaxEntries {
		if entries.Count(200) != nil {
			t.Fatal("refused below the limit")
		}
	}
	if entries.Count(0) == nil || text.Count(MaxTextBytes+1) == nil {
		t.Error("not refused past a limit")
	}
}
