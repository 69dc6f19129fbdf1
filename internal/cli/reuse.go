package cli

import (
	"os"
	"path/filepath"

	"mete/internal/agent"
)

// checkReuse refuses a --reuse that the sync would change, or that is mistyped and so would have everything read from the vault.
// Once an agent has a version, the folder may be deleted.
func (p *peerFlags) checkReuse() error {
	for _, dir := range p.policy.Reuse {
		_, missing := os.Stat(dir)
		if _, noVersion := os.Lstat(filepath.Join(p.out, agent.Current)); missing != nil && noVersion != nil {
			return usagef("--reuse: %w", missing)
		} else if missing == nil && overlap(dir, p.out) {
			return usagef("--reuse %s overlaps --out %s, and would be changed; give a folder elsewhere", dir, p.out)
		}
	}
	return nil
}
