package dataset

// This file has the limits that keep a peer within 256 MiB. Nodes hold a job to them, and a publisher holds a release to them.

// PieceLimit is about 32 TB in the largest pieces. Each piece takes a hundred bytes or more of tables.
const PieceLimit = 1 << 22

// PiecesTooLarge reports whether pieces or chunks of these sizes would take too much of a peer's memory, in data of so many bytes.
func PiecesTooLarge(pieceSize, chunkSize int, bytes int64) bool {
	const most = HugePiece * 5 / 4 // as Coarse may round up
	return (pieceSize > most || chunkSize > HugePiece) && bytes > HugePiece
}
