package wire

// Delegate asks a faster neighbour to read some of the sender's pieces from the vault. Its offers will show that it has.
type Delegate struct {
	Pieces []int // at most MaxWant. With none, it is the answer no
}

func (m *Delegate) code(c *coder) {
	length(c, &m.Pieces, MaxWant)
	for i := range m.Pieces {
		c.index(&m.Pieces[i])
	}
}
