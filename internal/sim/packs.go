package sim

// shatter cuts a night's files into many small ones, which share pieces, and a few large ones. It keeps the count of chunks.
func (d dice) shatter(c *Config) {
	chunk, piece := int64(c.ChunkSize), int64(max(c.PieceChunks, 2))
	var files []File
	for _, f := range c.Files {
		if f.Size == 0 {
			files = append(files, f)
		}
		for left := (f.Size + chunk - 1) / chunk; left > 0; {
			chunks := min(left, oneOf(d, 1, 1, 1, 1, 1, 1+d.Int64N(piece), 1+d.Int64N(4*piece)))
			f.Size = chunks*chunk - oneOf(d, 0, d.Int64N(chunk))
			files, left = append(files, f), left-chunks
		}
	}
	c.Files, c.Packed = files, true
}
