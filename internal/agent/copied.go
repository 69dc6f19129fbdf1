package agent

import (
	"strings"

	"mete/internal/dataset"
	"mete/internal/state"
)

// IsFolder reports whether a tree with these entries is itself an agent's folder, as a backup of one is.
func IsFolder(files dataset.List) bool {
	own := state.Dir(versionsDir)
	return files.ContainsFunc(func(f dataset.File) bool { return f.Name == own || strings.HasPrefix(f.Name, own+"/") })
}
