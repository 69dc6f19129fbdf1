package state

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"mete/internal/background"
	"mete/internal/disk"
)

// A table is a Memo with pages after it, for what has an entry for each file. It is written and read
// a page at a time. Each page is a frame of its own, and the file has two copies of the whole.

// Pages are what follows a table's Memo. A sorted.Map has them. Several may be encoded at once.
type Pages interface {
	Pages() int
	EncodedPage(n int) []byte
}

// A PageReader is given the pages of a table in order. Each is valid only during the call.
type PageReader interface{ AppendPage(encoded []byte) }

// SkipPages is the PageReader that keeps nothing.
type SkipPages struct{}

func (SkipPages) AppendPage([]byte) {}

// pageMark opens the frame of a page, where a Memo has its job. Then come the page's number and the count of pages, in 4 bytes each.
const pageMark = "page\x00\xff\x00\xff"

// WriteTable replaces a file, atomically and durably. There is at least one page.
func (s Folder) WriteTable(name Name, head Memo, pages Pages) error {
	write := func(align int) error {
		return disk.Replace(s.FS, s.Path(name), s.Path(name)+disk.TempSuffix, func(f disk.File) error {
			w := bufio.NewWriterSize(io.NewOffsetWriter(f, 0), 64<<10) // which keeps its first error
			size := writeTableCopy(w, head, pages)
			if w.Write(make([]byte, (align-size%align)%align)); w.Flush() != nil {
				return w.Flush()
			}
			_, err := io.CopyN(w, io.NewSectionReader(f, 0, int64(size)), int64(size))
			return cmp.Or(err, w.Flush())
		})
	}
	err := write(disk.Block)
	if disk.Full(err) && !errors.Is(err, disk.ErrBroken) { // one bad block can then take both copies, but the run goes on
		err = write(1)
	}
	return err
}

// tableRuns is the most runs into which a table's pages are cut, so that several can be encoded at once.
const tableRuns = 512

func writeTableCopy(w *bufio.Writer, head Memo, pages Pages) (size int) {
	size, _ = w.Write(head.frame())
	count := pages.Pages()
	runs := min(count, tableRuns)
	for frames := range background.Ahead(runs, func(run int, spare []byte) []byte {
		frames := spare[:0]
		for n := run * count / runs; n < (run+1)*count/runs; n++ {
			frames = memos.Append(frames, binary.BigEndian.AppendUint64([]byte(pageMark), uint64(n)<<32|uint64(count)), pages.EncodedPage(n))
		}
		return frames
	}) {
		w.Write(frames)
		size += len(frames)
	}
	return size
}

// ReadTable fills empty pages, and reports whether it found all of them. It also reads a plain Memo, which has
// none. The head is nil if the file is missing or beyond repair.
func (s Folder) ReadTable(name Name, pages PageReader) (head *Memo, whole bool, err error) {
	head, whole, _, err = s.readTable(name, pages)
	return head, whole, err
}

// KeepTable is WriteTable, unless the file already has this head, and a sound first copy that shares no block with the second.
// The head must so change whenever the pages do.
func (s Folder) KeepTable(name Name, head Memo, pages Pages) error {
	was, whole, end, err := s.readTable(name, SkipPages{})
	if err != nil || !whole || was == nil || was.Job != head.Job || !bytes.Equal(was.Body, head.Body) {
		return s.WriteTable(name, head, pages)
	} else if info, err := s.FS.Stat(s.Path(name)); err != nil || info.Size == (end+disk.Block-1)/disk.Block*disk.Block+end {
		return err
	}
	return disk.UnlessFull(s.WriteTable(name, head, pages))
}

// readTable also returns how far it had to read.
func (s Folder) readTable(name Name, pages PageReader) (head *Memo, whole bool, end int64, err error) {
	next := uint32(0)
	end, err = memos.scanFile(s.FS, s.Path(name), maxMemo, func(payload []byte) (more bool) {
		page, isPage := bytes.CutPrefix(payload, []byte(pageMark))
		switch {
		case !isPage && head == nil:
			head = memoIn(payload)
		case isPage && len(page) >= 8 && binary.BigEndian.Uint32(page) == next: // after a lost page, the second copy goes on from there
			pages.AppendPage(page[8:])
			next++
			whole = next == binary.BigEndian.Uint32(page[4:])
		}
		return head == nil || !whole
	})
	if head != nil && whole {
		err = nil // one copy is enough
	}
	return head, whole, end, err
}
