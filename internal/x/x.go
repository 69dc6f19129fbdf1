// Package x switches on trials of processor cost: each letter of $METE_X is one. Not for keeping.
package x

import (
	"os"
	"strings"
)

func on(letter string) bool { return strings.Contains(os.Getenv("METE_X"), letter) }

var (
	WriteInTurn = on("w")
	WholeWrites = on("b")
	NotSent     = on("n")
	WholeReads  = on("l")
	VaultBuffer = on("v")
	Map         = on("m")
	BigPieces   = on("P")
	Direct      = on("d")
	DirectReads = on("D")
	NoWriteBack = on("s")
	Recent      = on("r")
)
