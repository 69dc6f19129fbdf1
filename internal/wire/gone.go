package wire

// MaxGone is the most members that one Gone names.
const MaxGone = 1024

// Gone names members whose ports have refused the sender's calls. It is only a hint: the receiver calls them itself.
type Gone struct{ Peers []int }

func (m *Gone) code(c *coder) { c.indexes(&m.Peers, MaxGone) }
