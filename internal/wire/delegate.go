package wire

// Delegate asks a faster neighbour to read some of the sender's pieces from the vault. Its offers will show that it has.
type Delegate struct {
	Pieces []int // at most MaxWant. With none, it is the answer no
}

func (m *Delegate) code(c *coder) { c.indexes(&m.Pieces, MaxWant) }
