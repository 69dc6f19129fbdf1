//go:build !linux

package guard

import "os"

// Elsewhere than on Linux, a guard reaches only the command's process group.

func adoptOrphans() {}

func Program() (string, error) { return os.Executable() }

func descendants() (found []*os.Process, listed bool) { return nil, false }
