// Package seal reads and writes seals: the piece hashes that a publisher puts
// beside the data, so that peers can verify each piece as it arrives.
//
// A seal is far larger than a peer should read from the vault, so its table
// travels through the fleet like any other file. Each peer reads only the
// trailer, which holds the hash of each page (a piece's worth) of the table:
//
//	table    the SHA-256 of every data piece, in order
//	padding  zeros, up to a whole number of chunks
//	trailer  the SHA-256 of every page of the table, then the footer
//
// The footer has a fixed size, and its numbers are big-endian:
//
//	 8  "meteseal"
//	 4  format version
//	 4  bytes in a chunk
//	 4  chunks in a piece
//	32  SHA-256 of the data files' names and sizes
//	32  SHA-256 of the trailer up to here
package seal

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"mete/internal/dataset"
)

// Where a seal lies.
const (
	Suffix   = ".seal"      // appended to a single file's name
	TreeName = ".mete.seal" // at the top of a tree
)

const (
	version    = 1
	hashSize   = sha256.Size
	footerSize = 8 + 3*4 + 2*hashSize
	maxPages   = 1 << 20 // bounds a trailer at 32 MiB
)

var magic = [8]byte([]byte("meteseal"))

type footer struct {
	Magic       [8]byte
	Version     uint32
	ChunkSize   uint32
	PieceChunks uint32
	Files       dataset.Hash
	Checksum    dataset.Hash
}

// A Header is what a seal's trailer says.
type Header struct {
	ChunkSize, PieceChunks int
	// TableSize is the length of the table, which starts the seal.
	TableSize int64
	// Pages holds the SHA-256 of each piece of the table. An entry of the table
	// may straddle two pages.
	Pages []dataset.Hash
}

var errDamaged = errors.New("the seal is damaged or is not a seal; publish a new one with 'mete seal'")

// ReadHeader reads the trailer of a seal of sealSize bytes, and checks that it
// was made for these data files and this chunk size. It calls readAt at most
// twice, at chunk boundaries, and for no chunk twice.
func ReadHeader(sealSize int64, chunkSize int, files []dataset.File, readAt func(off int64, buf []byte) error) (*Header, error) {
	if chunkSize < 1 || chunkSize > dataset.MaxPieceSize {
		return nil, fmt.Errorf("a chunk cannot hold %d bytes", chunkSize)
	}
	if sealSize < footerSize {
		return nil, errDamaged
	}
	tailStart := (sealSize - footerSize) / int64(chunkSize) * int64(chunkSize)
	tail := make([]byte, sealSize-tailStart)
	if err := readAt(tailStart, tail); err != nil {
		return nil, err
	}
	var foot footer
	if _, err := binary.Decode(tail[len(tail)-footerSize:], binary.BigEndian, &foot); err != nil {
		return nil, err
	}
	if err := foot.check(chunkSize, files); err != nil {
		return nil, err
	}
	layout, err := dataset.NewLayout(files, chunkSize, int(foot.PieceChunks))
	if err != nil {
		return nil, errDamaged
	}
	s := shapeOf(layout)
	if s.pages > maxPages || s.size() != sealSize {
		return nil, errDamaged
	}

	rest := make([]byte, tailStart-s.trailerStart)
	if len(rest) > 0 {
		if err := readAt(s.trailerStart, rest); err != nil {
			return nil, err
		}
	}
	trailer := append(rest, tail...)
	if sha256.Sum256(trailer[:len(trailer)-hashSize]) != foot.Checksum {
		return nil, errDamaged
	}
	h := &Header{ChunkSize: chunkSize, PieceChunks: layout.PieceChunks, TableSize: s.tableSize}
	for page := range slices.Chunk(trailer[:s.pages*hashSize], hashSize) {
		h.Pages = append(h.Pages, dataset.Hash(page))
	}
	return h, nil
}

func (f *footer) check(chunkSize int, files []dataset.File) error {
	switch {
	case f.Magic != magic:
		return errDamaged
	case f.Version != version:
		return fmt.Errorf("the seal has format %d and this mete reads format %d; upgrade mete, or seal the data again", f.Version, version)
	case int64(f.ChunkSize) != int64(chunkSize):
		return fmt.Errorf("the seal was made for chunks of %d bytes, not %d; pass --chunk-size %[1]d, or seal the data again", f.ChunkSize, chunkSize)
	case f.Files != hashFiles(files):
		return errors.New("the seal was made for other files than the vault now lists; run 'mete seal' on the data again")
	}
	return nil
}

// Write hashes the data files of layout, reading each from open, and writes their seal.
func Write(w io.Writer, layout *dataset.Layout, open func(dataset.File) (io.ReadCloser, error)) error {
	s := shapeOf(layout)
	if s.pages > maxPages {
		return fmt.Errorf("pieces of %d bytes are too small to seal this much data; choose larger ones", layout.PieceSize())
	}
	table := make([]byte, 0, s.trailerStart)
	for _, f := range layout.Files {
		var err error
		if table, err = appendPieceHashes(table, f, layout.PieceSize(), open); err != nil {
			return err
		}
	}
	var trailer []byte
	for page := range slices.Chunk(table, layout.PieceSize()) {
		sum := sha256.Sum256(page)
		trailer = append(trailer, sum[:]...)
	}
	trailer, err := binary.Append(trailer, binary.BigEndian, footer{
		Magic: magic, Version: version, Files: hashFiles(layout.Files),
		ChunkSize: uint32(layout.ChunkSize), PieceChunks: uint32(layout.PieceChunks),
	})
	if err != nil {
		return err
	}
	sum := sha256.Sum256(trailer[:len(trailer)-hashSize])
	copy(trailer[len(trailer)-hashSize:], sum[:])

	if _, err := w.Write(table[:s.trailerStart]); err != nil { // the spare capacity is the padding
		return err
	}
	_, err = w.Write(trailer)
	return err
}

func appendPieceHashes(table []byte, f dataset.File, pieceSize int, open func(dataset.File) (io.ReadCloser, error)) ([]byte, error) {
	file, err := open(f)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := bufio.NewReaderSize(file, int(min(f.Size, 1<<20)))
	piece := make([]byte, min(f.Size, int64(pieceSize)))
	changed := fmt.Errorf("%q changed size while it was being sealed; seal it once it is complete", f.Name)
	for left := f.Size; left > 0; left -= int64(len(piece)) {
		piece = piece[:min(left, int64(pieceSize))]
		if _, err := io.ReadFull(r, piece); err == io.EOF || err == io.ErrUnexpectedEOF {
			return nil, changed
		} else if err != nil {
			return nil, err
		}
		sum := sha256.Sum256(piece)
		table = append(table, sum[:]...)
	}
	if _, err := r.ReadByte(); err == nil {
		return nil, changed
	}
	return table, nil
}

// PieceChunks suggests how many chunks a sealed piece should hold. Some 32
// pieces for each peer let takeover spread evenly, and the upper limit keeps
// pieces quick to pass on, until there would be too many of them.
func PieceChunks(dataSize int64, peers, chunkSize int) int {
	size := dataSize / (32 * int64(peers))
	size = min(max(size, 2<<10), max(256<<10, dataSize/65536), dataset.MaxPieceSize)
	return max(1, int(size)/chunkSize)
}

// A shape is where the parts of a seal lie.
type shape struct{ tableSize, trailerStart, pages int64 }

func shapeOf(l *dataset.Layout) shape {
	chunk, page := int64(l.ChunkSize), int64(l.PieceSize())
	table := int64(l.Pieces()) * hashSize
	return shape{tableSize: table, trailerStart: (table + chunk - 1) / chunk * chunk, pages: (table + page - 1) / page}
}

func (s shape) size() int64 { return s.trailerStart + s.pages*hashSize + footerSize }

func hashFiles(files []dataset.File) dataset.Hash {
	h := sha256.New()
	for _, f := range files {
		fmt.Fprintf(h, "%d %d %s\n", f.Size, len(f.Name), f.Name)
	}
	return dataset.Hash(h.Sum(nil))
}
