package nudge

import "io"

// Hear is now Receive.
//
//go:fix inline
func Hear(conn io.ReadWriter, mine *Tags) (int, Flags, error) { return Receive(conn, mine) }
