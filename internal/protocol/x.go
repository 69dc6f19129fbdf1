package protocol

import (
	"os"
	"strconv"
)

func envInt(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var xRings, xAlpha, xBatch, xPieces = envInt("X_RINGS", 4), envInt("X_ALPHA", 16) << 10, envInt("X_BATCH", 4), envInt("X_PIECES", 1)
