package protocol

import "strings"

// Stranded reports whether the peer waits for what only other peers can bring, unless it is allowed more reads.
// The reason for such a wait always gives that advice.
func (s Status) Stranded() bool {
	return strings.Contains(s.Waiting, "restart it with --overdraft") || strings.Contains(s.Waiting, "raise --max-reads")
}
