package resolve

import "context"

// ManifestRenewed reports whether the operator's seal or checksums have been replaced since the job was found. It costs what Probe does, and one more request if a cache may have the seal.
func (r Resolved) ManifestRenewed(ctx context.Context) bool {
	m := r.manifests
	if m.HasSeal() {
		if now, _, err := m.statSeal(ctx, m.statCurrent); err == nil && (now.Size != r.sealFile.Size || now.Version != r.sealFile.Version) {
			return true
		}
	}
	if !m.hasChecksums() {
		return false
	}
	text, err := m.hashChecksums(ctx)
	return err == nil && text != r.listText
}
