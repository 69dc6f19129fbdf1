package repo

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"mete/internal/digest"
)

// A Key is an object's name below the top of the repository:
//
//	data/HH/HASH-EPOCH-SIZE     a file, or a bundle of small ones; HH is the start of HASH
//	meta/HASH-EPOCH-SIZE.KIND   a seal, an index or a catalog
//	meta/HASH-NUMBER-SIZE.releases  a list; see ListKey
//
// HASH is the first 20 bytes of a BLAKE3 that stands for the object's content. SIZE is in bytes.
type Key string

// The kinds of object that lie in meta/. None is an extension to which a web server gives a meaning.
const (
	SealKind    = "seal"
	IndexKind   = "index"
	CatalogKind = "catalog"
	ListKind    = "releases"
)

const hashBytes = 20

var (
	validEpoch = regexp.MustCompile(`^[0-9a-f]{12}$`)
	validKey   = regexp.MustCompile(`^(data/[0-9a-f]{2}|meta)/[0-9a-f]{40}-[0-9a-f]{12}-[0-9]{1,18}(\.[a-z]+)?$`)
)

// NewEpoch draws a value for Pointer.Epoch.
func NewEpoch() string {
	var b [6]byte
	rand.Read(b[:])
	return hex.EncodeToString(b[:])
}

// DataKey returns the key of a file or a bundle.
func DataKey(sum digest.Sum, epoch string, size int64) Key {
	return Key(fmt.Sprintf("data/%x/%x-%s-%d", sum[:1], sum[:hashBytes], epoch, size))
}

// MetaKey returns the key of a seal, an index, a catalog or a list that has these bytes.
func MetaKey(kind, epoch string, b []byte) Key {
	sum := digest.SumOf(b)
	return Key(fmt.Sprintf("meta/%x-%s-%d.%s", sum[:hashBytes], epoch, len(b), kind))
}

// ListKey returns the key of a list that has these bytes and this List.Number. The number stands in the place
// of the epoch, which a list does not need, since no two have the same bytes. So a listing shows the order of the lists.
func ListKey(number int64, b []byte) Key { return MetaKey(ListKind, fmt.Sprintf("%012d", number), b) }

var listKey = regexp.MustCompile(`^meta/[0-9a-f]{40}-(?:0000([0-9]{8})|[0-9a-f]{12})-[0-9]{1,18}\.` + ListKind + `$`)

// ListNumber reports whether the key is a list's, and returns its number. That is 0 for a key that has an epoch instead.
func (k Key) ListNumber() (number int64, ok bool) {
	if !strings.HasSuffix(string(k), ListKind) {
		return 0, false
	}
	match := listKey.FindStringSubmatch(string(k))
	if match == nil {
		return 0, false
	}
	number, _ = strconv.ParseInt(match[1], 10, 64)
	return number, true
}

// Hash returns the part of a valid key that stands for the object's content.
func (k Key) Hash() string {
	hash, _, _ := strings.Cut(string(k), "-")
	return hash
}

// Valid reports whether the key has the form of an object's. mete deletes nothing that has another.
func (k Key) Valid() bool { return validKey.MatchString(string(k)) }

func (k Key) check() error {
	if !k.Valid() {
		return fmt.Errorf("%.200q is not the key of an object", k)
	}
	return nil
}

// Size returns the size of the object with a valid key.
func (k Key) Size() int64 {
	digits, _, _ := strings.Cut(string(k[strings.LastIndexByte(string(k), '-')+1:]), ".")
	size, _ := strconv.ParseInt(digits, 10, 64)
	return size
}

// Verify returns ErrDamaged unless these are the bytes for which MetaKey gave the key.
func (k Key) Verify(b []byte) error {
	if sum := digest.SumOf(b); !strings.HasPrefix(string(k), fmt.Sprintf("meta/%x-", sum[:hashBytes])) {
		return fmt.Errorf("%w: %s does not match the hash in its name", ErrDamaged, k)
	}
	return nil
}

// A Place says where a file's bytes begin. A release's seal has it as the file's Object, in the form KEY@OFFSET.
type Place struct {
	Key    Key
	Offset int64
}

func (p Place) String() string {
	var room [128]byte
	return string(strconv.AppendInt(append(append(room[:0], p.Key...), '@'), p.Offset, 10))
}

// ParsePlace returns the place of a file of some size, given its Object.
func ParsePlace(object string, size int64) (Place, error) {
	key, digits, _ := strings.Cut(object, "@")
	offset, err := strconv.ParseInt(digits, 10, 64)
	p := Place{Key(key), offset}
	if err != nil || offset < 0 || !p.Key.Valid() || size > p.Key.Size()-offset {
		return Place{}, fmt.Errorf("%w: its seal puts a file of %d bytes at %.200q, which is no place for it", ErrDamaged, size, object)
	}
	return p, nil
}
