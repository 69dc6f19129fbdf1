package step

import "mete/internal/wire"

// DigestRumoured is an Effect: some member says that the vault sends a digest with reads of a piece's file. The member may lie.
// If the rumour is true, it comes before the piece settles, unless this peer has read the piece or an honest member has published it.
type DigestRumoured struct {
	Piece int
	Tag   wire.DigestTag
}
