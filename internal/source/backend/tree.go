package backend

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/spool"
)

// MaxAnswerBytes bounds a part of a listing that is parsed whole: a page of keys, or a folder's index in HTML.
const MaxAnswerBytes = 64 << 20

// Errors for a listing that is past a limit.
var (
	ErrTooLarge       = fmt.Errorf("%w: %w", ErrUnsupported, dataset.ErrTooMany)
	ErrAnswerTooLarge = fmt.Errorf("%w: one page of its listing has over %d MiB; give --seal, which needs no listing", ErrUnsupported, MaxAnswerBytes>>20)
)

// MaxOptionalHeads is how many of a tree's files, the largest, are worth a HEAD that they could do without.
// It costs every peer a request, where even a quorum's reads cost only a few dozen peers one.
const MaxOptionalHeads = 1000

// Largest keeps the MaxOptionalHeads largest of the items that it is given. Of two of one size, the earlier name is the larger.
type Largest[T any] struct {
	Size  func(T) (size int64, name string)
	items []T
}

// Add offers an item.
func (l *Largest[T]) Add(item T) {
	if l.items = append(l.items, item); len(l.items) == 8*MaxOptionalHeads {
		l.All()
	}
}

// All returns the items that are kept.
func (l *Largest[T]) All() []T {
	slices.SortFunc(l.items, func(a, b T) int {
		sizeA, nameA := l.Size(a)
		sizeB, nameB := l.Size(b)
		if sizeA != sizeB {
			return cmp.Compare(sizeB, sizeA)
		}
		return strings.Compare(nameA, nameB)
	})
	l.items = l.items[:min(len(l.items), MaxOptionalHeads)]
	return l.items
}

// SealAdvice ends a gap that a seal can fill.
const SealAdvice = "; the publisher can add them with 'mete seal URL --from FOLDER'"

// HeadsFor is how many requests it took to describe a file.
func HeadsFor(f dataset.File) int {
	if f.Checksum.Parts() == "" {
		return 1
	}
	return 2 + strings.Count(f.Checksum.Parts(), ",")
}

// A TreeBuilder gathers a tree's entries, and refuses any that could not be written safely below the
// output folder. It spools them until Finish, so a listing without end is refused in little memory.
type TreeBuilder struct {
	// Discard has the entries checked and counted, but not kept.
	Discard bool

	files    *spool.List[dataset.File]
	modeless int // folders with no permissions, which have an entry in the end only if they are empty
	tally    dataset.Tally
	added    int

	others     int
	firstOther string
}

// UnsafeName refuses a listed name that could not be written below the output folder.
func UnsafeName(name string) error {
	if err := dataset.CheckName(name); err != nil {
		return fmt.Errorf("%w: in its listing, %w", ErrUnsupported, err)
	}
	return fmt.Errorf("%w: in its listing, %.300q is not a usable path inside the output folder; rename it", ErrUnsupported, name)
}

// Add takes one entry. It skips the seal, and only counts an entry whose mode is fs.ModeIrregular.
func (l *TreeBuilder) Add(f dataset.File) error {
	switch {
	case l.tally.Count(len(f.Name)+len(f.Version)+len(f.Link.String())) != nil:
		return ErrTooLarge
	case f.Name == seal.TreeName:
		return nil
	case f.Mode == fs.ModeIrregular:
		if l.others++; l.others == 1 || f.Name < l.firstOther {
			l.firstOther = f.Name
		}
		return nil
	case !dataset.ValidName(f.Name):
		return UnsafeName(f.Name)
	case l.files == nil:
		l.files = spool.New((*dataset.File).Fields)
	}
	if f.Mode == fs.ModeDir {
		l.modeless++
	}
	if l.added++; !l.Discard {
		l.files.Add(f)
	}
	return nil
}

// Empty reports whether no file, folder or link has been added.
func (l *TreeBuilder) Empty() bool { return l.added == 0 }

// Gaps returns a gap for the irregular entries, if there are any. what says what those may be.
func (l *TreeBuilder) Gaps(what string) []string {
	if l.others == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of the tree's entries, such as %q, are %s, and are left out", l.others, l.firstOther, what)}
}

// impliedFolders returns the places of the entries that dataset.Tree would drop, so that the list needs no room for them.
func (l *TreeBuilder) impliedFolders() (bitset.Set, error) {
	implied := bitset.New(l.files.Len())
	if l.modeless == 0 {
		return implied, nil
	}
	empty, n := map[string]int{}, 0 // so far; a folder is mostly listed before its contents
	return implied, l.files.Each(func(f dataset.File) error {
		parent := f.Name[:max(strings.LastIndexByte(f.Name, '/'), 0)]
		if at, ok := empty[parent]; ok {
			implied.Put(at, true)
			delete(empty, parent)
		}
		if f.Mode == fs.ModeDir {
			empty[f.Name] = n
		}
		n++
		return nil
	})
}

// Finish returns the entries as a dataset.Tree.
func (l *TreeBuilder) Finish() ([]dataset.File, error) {
	if l.files == nil {
		return nil, nil
	}
	implied, err := l.impliedFolders()
	if err != nil {
		return nil, err
	}
	entries, n := dataset.NewCollector(l.files.Len()-implied.Count(0, l.files.Len())), 0
	err = l.files.Each(func(f dataset.File) error {
		if n++; !implied.Has(n - 1) {
			entries.Add(f)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	files, err := dataset.MakeTree(entries.Files())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return files, nil
}

var hashOfSize = map[int]string{sha256.Size: dataset.SHA256, md5.Size: dataset.MD5}

// HexChecksum tells the algorithm from the number of digits.
func HexChecksum(digits string) (dataset.Checksum, bool) {
	b, err := hex.DecodeString(digits)
	algorithm := hashOfSize[len(b)]
	if err != nil || algorithm == "" {
		return dataset.Checksum{}, false
	}
	return dataset.NewChecksum(algorithm, hex.EncodeToString(b)), true
}
