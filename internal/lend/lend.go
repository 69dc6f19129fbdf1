// Package lend moves bytes that a seal proves between nodes that work on different jobs.
//
// The nodes of one job exchange pieces in the swarm. A node that wants an old release or only a part of one, or that has another roster
// than its peers, has a job that they do not share. It borrows instead: it names its seal's table, and asks any admitted node for entries of that
// table. A lender answers from its running job or from a version that it keeps, and needs no job for that.
//
// A loan can cost time but never bytes or reads, since the borrower's core holds each piece to the seal, and the lender reads only its own disk.
//
//	lend.go      what the two sides say to each other
//	lender.go    which copies a node lends, and to how many borrowers at once
//	lot.go       how a newcomer gets a slot that no borrower gives up
//	borrower.go  whom a node calls, and which lenders it drops
//	loan.go      the borrower's side of one call
//	thanks.go    how long a lender waits for its borrowers, and the call that releases it
//
// A call begins with a greeting and its answer. If that grants the loan, the borrower then sends any number of requests, and the lender answers
// each in order. Numbers are big-endian.
//
//	greeting  the table's ID (32 bytes), the borrower's job (32), its address
//	answer    a verdict (1), a count (1), and so many addresses of other borrowers
//	request   an entry of the table (4); or pinned (4), and a root (32) that the seal's trailer has; or content (4), which gets no reply
//	reply     a verdict (1), and if that is granted, the extent's bytes
//
// An address is its length (1) and its text.
package lend

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Protocol is the ALPN name of a call for a loan.
const Protocol = "mete-lend"

// A verdict answers a greeting or a request.
type verdict byte

const (
	granted verdict = iota
	lacking         // the lender does not have the bytes, and will not get them
	later           // the lender has too many borrowers, or has yet to get the bytes
)

// These take the place of an entry in a request.
const (
	// pinned asks for a page of the table, or for a marker. The table lists neither.
	pinned = math.MaxUint32
	// content says that the borrower has had all its replies, and has nothing to ask for now.
	content = pinned - 1
)

// errContent is what a finder makes of that word.
var errContent = errors.New("the borrower wants nothing now")

// ErrLater is a Copy's error for bytes that its job has yet to get.
var ErrLater = errors.New("the piece has not come yet")

// A Copy holds some or all of what a seal's table lists.
type Copy interface {
	// Job is the sealed job that the copy was made by.
	Job() *job.Job
	// ReadExtent fills buf with one extent of a piece. It gives only bytes that it has held to their root. It may be called concurrently.
	ReadExtent(piece int, e dataset.Extent, buf []byte) error
	// Whole reports whether it has all that the table lists, as far as it knows.
	Whole() bool
}

// OneOfSeveral is a kept copy that lacks files which others of its table may have. A Lender soon opens that table again.
type OneOfSeveral struct{ Copy }

// TableOf names the table of a job's seal. Jobs that share a table have the same bytes under each entry, whatever files they have selected.
// It returns zero for a job that neither lends nor borrows.
func TableOf(j *job.Job) dataset.Hash {
	if j.Rule != job.Seal {
		return dataset.Hash{}
	}
	first, end := j.Pages()
	text := binary.BigEndian.AppendUint64([]byte(Protocol), uint64(j.Layout.PieceSize()))
	for _, root := range j.SealPages[:end-first] {
		text = append(text, root[:]...)
	}
	return sha256.Sum256(text)
}

// appendRequests adds a request for each extent of a piece that is wanted.
func appendRequests(b []byte, j *job.Job, piece int, wanted func(nth int) bool) []byte {
	first, _ := j.Pages()
	if piece >= first {
		return append(binary.BigEndian.AppendUint32(b, pinned), j.SealPages[piece-first][:]...)
	}
	markers, roots := j.MarkerRoots()
	if n, found := slices.BinarySearch(markers, piece); found {
		return append(binary.BigEndian.AppendUint32(b, pinned), roots[n][:]...)
	}
	for nth, at := range j.TableOffsets(piece) {
		if wanted(nth) {
			b = binary.BigEndian.AppendUint32(b, uint32(at/sha256.Size))
		}
	}
	return b
}

// A finder turns requests into extents of a lender's job.
type finder struct {
	job *job.Job
	// These describe the piece that was found last, since requests for the files of a pack come together.
	piece   int
	entries []uint32
	extents []dataset.Extent
}

// next reads a request. It returns an extent of no size if the job lacks what is asked for.
func (f *finder) next(in *bufio.Reader) (piece int, e dataset.Extent, err error) {
	var head [4]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return 0, e, err
	}
	j, entry := f.job, binary.BigEndian.Uint32(head[:])
	if entry == content {
		return 0, e, errContent
	} else if entry == pinned {
		var root dataset.Hash
		_, err = io.ReadFull(in, root[:])
		first, end := j.Pages()
		markers, _ := j.MarkerRoots()
		if n := slices.Index(j.SealPages, root); n < 0 || err != nil {
			return 0, e, err
		} else if piece = first + n; piece >= end {
			piece = markers[piece-end]
		}
		return piece, j.Layout.Extent(j.Layout.Piece(piece).File, piece), nil
	}
	if !slices.Contains(f.entries, entry) {
		first, end := j.Pages()
		if first == end || int64(entry) >= j.Files.Size(j.Files.Len()-1)/sha256.Size {
			return 0, e, nil
		}
		piece, selected := j.TablePiece(int(entry) * sha256.Size)
		if !selected {
			return 0, e, nil
		}
		f.piece, f.entries, f.extents = piece, f.entries[:0], slices.AppendSeq(f.extents[:0], j.Layout.Extents(piece))
		for _, at := range j.TableOffsets(piece) {
			f.entries = append(f.entries, uint32(at/sha256.Size))
		}
	}
	if nth := slices.Index(f.entries, entry); nth >= 0 {
		e = f.extents[nth]
	}
	return f.piece, e, nil
}

func appendAddress(b []byte, address string) []byte {
	if len(address) > math.MaxUint8 {
		address = ""
	}
	return append(append(b, byte(len(address))), address...)
}

func readAddress(in *bufio.Reader) (string, error) {
	size, err := in.ReadByte()
	if err != nil {
		return "", err
	}
	address := make([]byte, size)
	_, err = io.ReadFull(in, address)
	return string(address), err
}
