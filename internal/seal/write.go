package seal

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"mete/internal/dataset"
)

// A Subject is what is to be sealed, and how it is cut.
type Subject struct {
	// Listed is what the vault says of the files, the hidden ones among them.
	Listed                 []dataset.File
	Notes                  Notes
	ChunkSize, PieceChunks int
	Last                   *Last // nil has every file read
}

// A record is a file's entry in the manifest.
type record struct {
	Name    string `json:"name"`
	Size    int64  `json:"size"`
	Object  string `json:"object,omitempty"`
	Version string `json:"version"`
}

func recordOf(f dataset.File) record { return record{f.Name, f.Size, f.Object, f.Version} }

// Write hashes each file that has bytes and is not in the last seal, reading it from open, and writes the seal.
func Write(w io.Writer, s Subject, open func(dataset.File) (io.ReadCloser, error)) error {
	files, err := s.Notes.Apply(s.Listed)
	if err != nil {
		return err
	}
	layout, err := dataset.NewLayout(files, s.ChunkSize, s.PieceChunks)
	if err != nil {
		return err
	}
	var table []byte
	records := []record{}
	for _, f := range files {
		if f.Size == 0 {
			continue
		}
		if known := s.Last.hashesOf(f, layout.PieceSize()); known != nil {
			table = append(table, known...)
		} else if table, err = appendPieceHashes(table, f, layout.PieceSize(), open); err != nil {
			return err
		}
		records = append(records, recordOf(f))
	}

	manifest := zip(records)
	sum := sha256.Sum256(manifest)
	x := index{Objects: hashObjects(s.Listed), Manifest: section{int64(len(table)), int64(len(manifest)), sum[:]}, Notes: s.Notes}
	x.Pages = hashPages(table, layout.PieceSize())
	trailer := x.trailer(layout.PieceSize(), Versions(s.Listed))
	if _, err := Parse(trailer); err != nil {
		return fmt.Errorf("the seal's trailer would be too large for peers to read; choose larger pieces than %d bytes", layout.PieceSize())
	}
	padding := make([]byte, (s.ChunkSize-(len(table)+len(manifest))%s.ChunkSize)%s.ChunkSize)
	_, err = w.Write(slices.Concat(table, manifest, padding, trailer))
	return err
}

func hashPages(table []byte, pieceSize int) (hashes []byte) {
	for page := range slices.Chunk(table, pieceSize) {
		sum := sha256.Sum256(page)
		hashes = append(hashes, sum[:]...)
	}
	return hashes
}

func (x index) trailer(pieceSize int, versions dataset.Hash) []byte {
	b := zip(x)
	b, _ = binary.Append(b, binary.BigEndian, footer{
		Magic: magic, Format: Format, PieceSize: uint32(pieceSize), TrailerSize: uint32(len(b) + footerSize), Versions: versions,
	})
	sum := sha256.Sum256(b[:len(b)-hashSize])
	copy(b[len(b)-hashSize:], sum[:])
	return b
}

// zip cannot fail: it is given only plain values, and writes to memory.
func zip(value any) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	json.NewEncoder(w).Encode(value)
	w.Close()
	return b.Bytes()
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
	} else if err != io.EOF {
		return nil, err
	}
	return table, nil
}

// PieceChunks suggests how many chunks a sealed piece should hold. Some 32
// pieces for each peer let takeover spread evenly, and the upper limit keeps
// pieces quick to pass on, until there would be too many of them.
func PieceChunks(dataSize int64, peers, chunkSize int) int {
	size := dataSize / (32 * int64(peers))
	size = min(max(size, 2<<10), max(256<<10, min(dataSize/65536, dataset.HugePiece), 2*dataSize/dataset.MaxPieces), dataset.MaxPieceSize)
	return min(dataset.Coarse(int(size)/chunkSize), dataset.MaxPieceSize/chunkSize)
}
