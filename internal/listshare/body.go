package listshare

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode"

	"mete/internal/dataset"
	"mete/internal/scratch"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/spool"
)

const (
	// mostBodyBytes is more than a tree within the limits of package dataset takes, even if it does not compress.
	mostBodyBytes = 2 * dataset.MaxTextBytes
	// mostGaps and mostGapBytes bound the warnings of a listing.
	mostGaps, mostGapBytes = 16, 16 << 10
)

var errMalformed = errors.New("another node's listing is malformed")

// A body is an encoded listing, in a temporary file. It is a spool stream of records.
type body struct {
	file   *os.File
	size   int64
	digest dataset.Hash
}

// newBody returns the body that write makes.
func newBody(write func(io.Writer) error) (b *body, err error) {
	b = new(body)
	for _, folder := range scratch.Folders() {
		if b.file, err = scratch.File(folder); err == nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	to := bufio.NewWriter(io.MultiWriter(b.file, hash))
	if err = errors.Join(write(to), to.Flush()); err == nil {
		b.size, err = b.file.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		b.close()
		return nil, err
	}
	hash.Sum(b.digest[:0])
	return b, nil
}

func (b *body) reader() io.Reader { return io.NewSectionReader(b.file, 0, b.size) }

// close does nothing to a nil body.
func (b *body) close() {
	if b != nil {
		b.file.Close()
	}
}

// A record is one part of a listing. Its kind says which of the other fields it has.
type record struct {
	kind int64
	file dataset.File
	page source.Page
	text string
	head head
}

const (
	fileRecord = iota
	pageRecord
	crowdRecord
	gapRecord
	mountRecord
	deadLinkRecord
	headRecord // comes last, so that a listing which is cut short is refused
)

// A head has the fields of a listing that are no lists. Those that describe the way to the vault are each node's own.
type head struct {
	topMode, heads, hides         int64
	complete, pastCaches, hasSeal bool
	walk, marker, seal, servers   string
}

func (r *record) fields(c *spool.Coder) {
	switch c.Int(&r.kind); r.kind {
	case fileRecord:
		r.file.Fields(c)
	case pageRecord, crowdRecord:
		r.page.Fields(c)
	case headRecord:
		h := &r.head
		c.Int(&h.topMode)
		c.Int(&h.heads)
		c.Int(&h.hides)
		c.Flags(&h.complete, &h.pastCaches, &h.hasSeal)
		c.Text(&h.walk, &h.marker, &h.seal, &h.servers)
	default:
		c.Text(&r.text)
	}
}

// encode returns the body of a Portable listing, and of the signs that its maker saw. Equal listings have equal bodies.
func encode(l source.Listing, seen signs) (*body, error) {
	return newBody(func(to io.Writer) error {
		return spool.Write(to, (*record).fields, func(yield func(record) bool) { // spool.Write takes every value
			for _, f := range l.Files {
				yield(record{kind: fileRecord, file: f})
			}
			for kind, pages := range [][]source.Page{pageRecord: l.Pages, crowdRecord: l.Crowds} {
				for _, p := range pages {
					yield(record{kind: int64(kind), page: p})
				}
			}
			for kind, texts := range [][]string{gapRecord: l.Gaps, mountRecord: l.Mounts, deadLinkRecord: l.DeadLinks} {
				for _, text := range texts {
					yield(record{kind: int64(kind), text: text})
				}
			}
			yield(record{kind: headRecord, head: head{int64(l.TopMode), int64(l.Heads), int64(l.Hides), l.Complete, l.PastCaches, l.HasSeal,
				string(l.Walk[:]), string(seen.Marker[:]), string(seen.Seal[:]), string(seen.Servers[:])}})
		})
	})
}

// A decoder builds a listing from records that it does not trust. It holds them to the limits of a vault's listing,
// and spools them until the last has come, so that one without end is refused in little memory.
type decoder struct {
	tree    backend.TreeBuilder
	details dataset.Tally // the text of the files that tree does not count
	others  *spool.List[record]
	tallies [headRecord]dataset.Tally
	last    record
}

// decode returns the listing in a body. Its files have passed the checks that those of a vault must pass.
func decode(from io.Reader) (l source.Listing, seen signs, err error) {
	d := decoder{others: spool.New((*record).fields)}
	if err := spool.Read(from, (*record).fields, d.add); err != nil {
		return l, seen, fmt.Errorf("%w: %v", errMalformed, err)
	} else if d.last.kind != headRecord {
		return l, seen, errMalformed
	}
	if l.Files, err = d.tree.Finish(); err != nil {
		return l, seen, fmt.Errorf("%w: %v", errMalformed, err)
	}
	h := d.last.head
	l.TopMode, l.Heads, l.Hides = fs.FileMode(h.topMode), int(h.heads), backend.Hiding(h.hides)
	l.Complete, l.PastCaches, l.HasSeal, l.Portable = h.complete, h.pastCaches, h.hasSeal, true
	copy(l.Walk[:], h.walk)
	copy(seen.Marker[:], h.marker)
	copy(seen.Seal[:], h.seal)
	copy(seen.Servers[:], h.servers)
	pages := [...]*[]source.Page{pageRecord: &l.Pages, crowdRecord: &l.Crowds}
	texts := [...]*[]string{gapRecord: &l.Gaps, mountRecord: &l.Mounts, deadLinkRecord: &l.DeadLinks}
	err = d.others.Each(func(r record) error {
		if r.kind <= crowdRecord {
			*pages[r.kind] = append(*pages[r.kind], r.page)
		} else {
			*texts[r.kind] = append(*texts[r.kind], r.text)
		}
		return nil
	})
	if err == nil && (len(l.Pages) == 0 || len(l.Gaps) > mostGaps || !slices.IsSorted(l.Mounts) || !slices.IsSorted(l.DeadLinks)) {
		err = errMalformed
	}
	backend.ShareNames(l.Pages, l.Files)
	return l, seen, err
}

func (d *decoder) add(r record) error {
	last := d.last
	if d.last = r; r.kind < last.kind || last.kind == headRecord || !r.sound(last) {
		return errors.New("a record is unusable")
	}
	switch r.kind {
	case fileRecord:
		f := r.file
		if err := d.details.Count(max(len(f.Object)-len(f.Name), 0)/2 + len(f.Checksum.Algorithm()) + len(f.Checksum.Parts()) + len(f.Checksum.Sum())/2); err != nil {
			return err
		}
		return d.tree.Add(f)
	case headRecord:
		return nil
	}
	d.others.Add(r)
	return d.tallies[r.kind].Count(len(r.page.Name) + len(r.page.Last) + len(r.text))
}

// sound reports whether a vault's listing could have a record after another. The tree checks names, modes, sizes and links.
func (r record) sound(last record) bool {
	isFolder := func(prefix string) bool {
		name, ok := strings.CutSuffix(prefix, "/")
		return prefix == "" || ok && dataset.ValidName(name)
	}
	switch f, p, h := r.file, r.page, r.head; r.kind {
	case fileRecord:
		return f.Name > last.file.Name && f.Name != seal.TreeName && !f.Seal && !f.Timed && f.Mode&fs.ModeIrregular == 0 &&
			(f.Link.String() == "" || f.Mode&fs.ModeSymlink != 0) && (f.Version != "" || !f.Mode.IsRegular() || f.Size == 0)
	case pageRecord, crowdRecord:
		if last.kind == r.kind && p.Kind == source.FolderPage && (last.page.Kind != p.Kind || last.page.Name >= p.Name) {
			return false
		}
		return p.Entries >= 0 && (p.Kind == source.KeysPage || p.Kind == source.FolderPage && isFolder(p.Name) || p.Kind == source.FilePage && dataset.ValidName(p.Name))
	case gapRecord:
		return len(r.text) <= mostGapBytes && !strings.ContainsFunc(r.text, unicode.IsControl)
	case mountRecord:
		return isFolder(r.text)
	case deadLinkRecord:
		return len(r.text) <= dataset.MaxPathBytes
	case headRecord:
		return h.topMode&^int64(fs.ModePerm) == 0 && h.heads >= 0 && h.hides >= 0 && h.hides <= int64(backend.HidesAnyName)
	}
	return false
}
