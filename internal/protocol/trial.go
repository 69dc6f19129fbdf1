package protocol

import (
	"os"
	"strconv"
)

// xPick turns one choice off, to measure it: 1 rarest first, 2 fresh first, 3 waves, 4 uplink pacing.
var xPick, _ = strconv.Atoi(os.Getenv("X_PICK"))
