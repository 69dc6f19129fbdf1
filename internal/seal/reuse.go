package seal

import (
	"encoding/binary"
	"slices"
	"strings"

	"mete/internal/dataset"
)

// A Last is an earlier seal, from which a new one takes the hashes of unchanged files.
type Last struct {
	*Before
	// Unchanged reports whether a file that has kept its name and size has kept its bytes. ParseLast sets it to go by the vault's word.
	Unchanged func(was, is Entry) bool
	// Whole is as in Fit. The hashes are then of the publisher's own files.
	Whole bool
	// Mounted and SkipsDenied are as in Subject.
	Mounted     uint64
	SkipsDenied bool

	format    uint32
	pieceSize int
	mounts    []string
	files     []dataset.File // in order of name
	starts    []int32        // of each file's hashes in the table, and then its end
}

// ParseLast checks and decodes the whole of a seal.
func ParseLast(b []byte) (*Last, error) {
	t, before, err := splitSeal(b)
	if err != nil {
		return nil, err
	}
	l := &Last{Before: before, Unchanged: func(was, is Entry) bool { return was.Same(is.File) }, Whole: t.Whole(), Mounted: t.index.Mounted, SkipsDenied: t.index.SkipsDenied,
		format: t.footer.Format, pieceSize: int(t.footer.PieceSize), mounts: t.index.Mounts}
	at, weigh := t.filesSection(), listingWeight
	decode := func(listing []byte) ([]dataset.File, error) {
		files, err := collectListing(listing, nil)
		return files.Slice(), err
	}
	if !t.HasListing() {
		decode, weigh = importRecords, jsonWeight
	}
	listing, writes := b[at.Offset:][:at.Size], b[at.Offset+at.Size:][:t.index.Writes.Size]
	if leastSize(weigh(listing)) > int64(len(b)) {
		return nil, errDamaged
	} else if l.files, err = decode(listing); err != nil {
		return nil, errDamaged
	}
	l.starts = make([]int32, len(l.files)+1)
	for i, f := range l.files {
		pieces := dataset.CountChunks(l.files[i:i+1], l.pieceSize)
		if f.Size < 0 || pieces < 0 || pieces > int64(len(l.table[l.starts[i]:])/hashSize) {
			return nil, errDamaged
		}
		l.starts[i+1] = l.starts[i] + int32(pieces*hashSize)
	}
	if err := decodeWrites(writes, l.files); err != nil {
		return nil, err
	}
	l.takePrints(t, b, slices.Values(l.files))
	return l, nil
}

// decodeWrites gives each file its time of writing, from what encodeWrites made.
func decodeWrites(b []byte, files []dataset.File) error {
	if len(b) == 0 {
		return nil
	}
	for i, f := range files {
		if f.Size == 0 {
			continue
		} else if len(b) < writeSize {
			return errDamaged
		}
		files[i].Written, b = binary.BigEndian.Uint32(b), b[writeSize:]
	}
	return nil
}

// keptItsTime reports whether nothing suggests that file i was written again. If the seal has no time of writing,
// Unchanged goes by the mtime, for which an uploader's will not do.
func (l *Last) keptItsTime(i int, is dataset.File) bool {
	if l.files[i].Written == 0 || is.Written == 0 {
		return is.HiddenWrite() == 0
	}
	return l.files[i].Written == is.Written
}

// importRecords reads what seals of 0790001 and 991d55c have in place of a listing: the files that have bytes, as gzipped JSON.
func importRecords(b []byte) (files []dataset.File, err error) {
	var records []struct {
		Name, Object, Version string
		Size                  int64
	}
	err = unzip(b, &records)
	for _, r := range records {
		files = append(files, dataset.File{Name: r.Name, Size: r.Size, Object: r.Object, Version: r.Version})
	}
	return files, err
}

// PieceChunks returns the last seal's piece size, while that is between a quarter of the one
// wanted and twice it. Another size would have the publisher read, and every peer hash, all the data.
func (l *Last) PieceChunks(wanted, chunkSize int) int {
	slack := usualSlack
	if l.format == sha256Format { // earlier releases chose far smaller pieces, and an upgrade must not cost a read of everything
		slack = 32
	}
	return keptPieceChunks(l.pieceSize, wanted, chunkSize, slack)
}

// KeptPieceChunks is Last.PieceChunks for a caller that knows only the last seal's piece size, which is 0 if there was none.
func KeptPieceChunks(lastSize, wanted, chunkSize int) int {
	return keptPieceChunks(lastSize, wanted, chunkSize, usualSlack)
}

const usualSlack = 4

func keptPieceChunks(lastSize, wanted, chunkSize, slack int) int {
	if had := lastSize / chunkSize; lastSize%chunkSize == 0 && had <= 2*wanted && wanted <= slack*had {
		return had
	}
	return wanted
}

// Files returns the entries of the seal's listing, in order of name.
func (l *Last) Files() []dataset.File { return l.files }

// Pieces returns the table's hashes of one of Files, end to end.
func (l *Last) Pieces(file int) []byte { return l.table[l.starts[file]:l.starts[file+1]] }

// Dropped names the plain files that the last seal has, and that a tree lacks.
func (l *Last) Dropped(tree []dataset.File) (names []string) {
	for _, f := range l.files {
		if _, ok := dataset.Search(tree, f.Name); !ok && f.Mode.IsRegular() {
			names = append(names, f.Name)
		}
	}
	return names
}

// Followed reports whether the last seal has a plain file at a name, or any below it.
func (l *Last) Followed(name string) bool {
	f, had := dataset.Find(l.files, name)
	return had && f.Mode.IsRegular() || dataset.HasFileIn(l.files, name+"/")
}

// Unmounted returns a folder that was a mount point at the last seal, is none now or is empty, and has lost files. It is "" if there is none.
func (l *Last) Unmounted(now Subject) string {
	for _, folder := range l.mounts {
		there := slices.Contains(now.Mounts, folder) && dataset.HasFileIn(now.Listed, folder)
		if !there && slices.ContainsFunc(l.Dropped(now.Listed), func(name string) bool { return strings.HasPrefix(name, folder) }) {
			return folder
		}
	}
	return ""
}

// hashesOf returns nil unless the last seal has this version of a file, cut alike.
func (l *Last) hashesOf(e Entry, pieceSize int) []byte {
	if l == nil || l.pieceSize != pieceSize {
		return nil
	}
	if i, ok := dataset.Search(l.files, e.Name); ok && e.Size > 0 && l.files[i].Size == e.Size && l.keptItsTime(i, e.File) && l.Unchanged(Entry{l.files[i], l.files[i].ModTime}, e) {
		return l.Pieces(i)
	}
	return nil
}
