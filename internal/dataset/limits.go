package dataset

import (
	"fmt"
	"io/fs"
	"strings"
	"unicode/utf8"
)

// Limits on one job's tree. docs/limits.md states them.
const (
	MaxEntries   = 8_000_000 // files, folders and links
	MaxTextBytes = 2 << 30   // of all names, versions and link targets
	MaxPathBytes = 2048      // of a name below the top folder, or of a link's target
	MaxNameBytes = 255       // of each part of that name
)

// ErrTooMany refuses a tree that is past MaxEntries or MaxTextBytes.
var ErrTooMany = fmt.Errorf("the tree has over %d entries, or over %d GiB of names; sync it as several jobs", MaxEntries, MaxTextBytes>>30)

// A Tally counts a tree's entries as they arrive.
type Tally struct{ entries, text int64 }

// Count adds an entry that has so many bytes of text. It returns ErrTooMany once the tree is past a limit.
func (t *Tally) Count(textBytes int) error {
	if t.entries, t.text = t.entries+1, t.text+int64(textBytes); t.entries > MaxEntries || t.text > MaxTextBytes {
		return ErrTooMany
	}
	return nil
}

// ValidName reports whether a name can be written below an output folder.
func ValidName(name string) bool { return nameFault(name) == "" }

// CheckName says why a name is not a ValidName.
func CheckName(name string) error {
	if fault := nameFault(name); fault != "" {
		return fmt.Errorf("%.300q %s; rename it", name, fault)
	}
	return nil
}

func nameFault(name string) string {
	if len(name) > MaxPathBytes {
		return fmt.Sprintf("is too long, as a path may have %d bytes at most", MaxPathBytes)
	} else if !utf8.ValidString(name) {
		return "is not a usable path, as it is not UTF-8"
	} else if !fs.ValidPath(name) || name == "." || strings.ContainsRune(name, 0) {
		return "is not a usable path inside the output folder"
	} else if len(name) <= MaxNameBytes {
		return ""
	}
	for part := range strings.SplitSeq(name, "/") {
		if len(part) > MaxNameBytes {
			return fmt.Sprintf("is too long, as each part of a path may have %d bytes at most", MaxNameBytes)
		}
	}
	return ""
}
