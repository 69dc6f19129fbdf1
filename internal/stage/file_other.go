//go:build !linux

package stage

import (
	"os"

	"mete/internal/scratch"
)

func namelessFile() (*os.File, error) { return scratch.File("") }
