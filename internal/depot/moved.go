package depot

import "mete/internal/dataset"

//go:fix inline
func (d *Depot) JotPiece(piece int, root dataset.Hash) { d.LogPiece(piece, root) }

//go:fix inline
func (d *Depot) JotChunk(chunk int64, data []byte) { d.LogChunk(chunk, data) }

//go:fix inline
func (d *Depot) JotPart(r *Reading) { d.LogPart(r) }
