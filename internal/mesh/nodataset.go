package mesh

import (
	"errors"
	"net"
)

// LacksDataset reports whether a call failed because its callee works on no such dataset. Nothing authenticates that answer.
func LacksDataset(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == "tls: unrecognized name" // crypto/tls does not export its type
}
