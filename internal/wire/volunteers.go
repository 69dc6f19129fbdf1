package wire

import "mete/internal/bitset"

// Volunteers names the members that, as far as the sender knows, have offered to read a job that needs few readers. It is only a hint.
type Volunteers struct{ Members bitset.Set }

func (m *Volunteers) code(c *coder) { c.set(&m.Members) }
