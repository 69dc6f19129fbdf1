package agent

import (
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/state"
)

// IsFolder reports whether a tree with these entries is itself an agent's folder, as a backup of one is.
func IsFolder(files []dataset.File) bool {
	own := state.Dir(versionsDir)
	return slices.ContainsFunc(files, func(f dataset.File) bool { return f.Name == own || strings.HasPrefix(f.Name, own+"/") })
}
