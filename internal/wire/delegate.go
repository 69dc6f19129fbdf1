package wire

// Delegate asks a neighbour to read some of the sender's pieces from the vault. Offers will show that it has.
type Delegate struct {
	Pieces []int // at most MaxWant
	Due    int   // milliseconds that the sender would need to get its reads out
	Answer Reply // if not Unanswered, this answers a Delegate with the same pieces
}

// A Reply says whether a neighbour will read the pieces.
type Reply int

// The replies.
const (
	Unanswered Reply = iota
	Accepted
	Refused
)

func (m *Delegate) code(c *coder) {
	c.indexes(&m.Pieces, MaxWant)
	c.index(&m.Due)
	number(c, &m.Answer, uint64(Refused))
}

// Speeds is the part of a Heartbeat that says how fast its sender is. It is only advice. A 0 means unknown.
type Speeds struct {
	Down, Up int64   // bytes a second that its links carry
	Got      int64   // bytes of pieces that have come by this link
	Queue    int     // microseconds that all messages wait on their way in to it
	Due      int     // milliseconds; it takes over reads only from a member that would need longer for them
	Late     int     // thousandths of its floor for which its downlink has stood idle
	Full     bool    // its downlink has had a queue at that rate. If not, it may be faster than it knows
	Faster   []Speed // at most MaxFaster of its fastest neighbours
}

// A Speed is the bytes a second that a member can both receive and send.
type Speed struct {
	Peer    int
	Rate    int64
	Limited bool // the member has found that it can go no faster
}

// MaxFaster is how many members one Heartbeat may introduce.
const MaxFaster = 3

func (m *Speeds) code(c *coder) {
	const maxRate = 1 << 42
	number(c, &m.Down, maxRate)
	number(c, &m.Up, maxRate)
	number(c, &m.Got, 1<<62)
	c.index(&m.Queue)
	c.index(&m.Due)
	c.index(&m.Late)
	c.flag(&m.Full)
	length(c, &m.Faster, MaxFaster)
	for n := range m.Faster {
		c.index(&m.Faster[n].Peer)
		number(c, &m.Faster[n].Rate, maxRate)
		c.flag(&m.Faster[n].Limited)
	}
}
