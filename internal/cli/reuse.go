package cli

import (
	"os"
	"path/filepath"

	"mete/internal/agent"
)

// reusable returns the folders of --reuse that have something to offer. It refuses one that the sync would change, or that is
// mistyped and so would have everything read from the vault. Once an agent has a version, the operator may delete such a folder,
// or replace it with a link to current.
func (p *peerFlags) reusable() (dirs []string, err error) {
	current := filepath.Join(p.out, agent.Current)
	_, noVersion := os.Lstat(current)
	for _, dir := range p.policy.Reuse {
		_, missing := os.Stat(dir)
		switch {
		case noVersion == nil && (missing != nil || inside(dir, current)):
		case missing != nil:
			return nil, usagef("--reuse: %w", missing)
		case overlap(dir, p.out):
			return nil, usagef("--reuse %s overlaps --out %s, and would be changed; give a folder elsewhere", dir, p.out)
		default:
			dirs = append(dirs, dir)
		}
	}
	return dirs, nil
}
