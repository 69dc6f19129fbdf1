package replica

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/facts"
)

// restateAll returns those of a file's facts that the job knows by other names, under those names.
func (b *fileImport) restateAll(all []facts.Fact) (restated []facts.Fact) {
	latest, listed, owner := b.is.Version, int64(0), b.policy.Self
	unsummed := dataset.WithoutSum(b.is.Version)
	for _, f := range all {
		// Where today's name begins with the former one, a version that begins otherwise cannot be what that stood for.
		rival := unsummed == b.is.Version || dataset.WithoutSum(f.File.Version) == unsummed || b.is.Dated
		if f.File.Name == b.is.Name && f.File.Version != b.is.Version && rival && f.Why.Listed >= listed {
			latest, listed = f.File.Version, f.Why.Listed
		}
		if r := f.Why.Reader; r != facts.FirstOwner && r.Name != "" && r.Name != owner.Name {
			owner = facts.Reader{}
		}
	}
	for _, f := range all {
		f, ok := b.restate(f, latest)
		if f.Why.Reader == facts.FirstOwner && owner.Name != "" {
			why := *f.Why
			why.Reader = owner
			f.Why, ok = &why, true
		}
		if ok {
			restated = append(restated, f)
		}
	}
	return restated
}

// restate returns a fact under the version and the host that the job has for its file, where those are only other names for the fact's own.
// latest is the last of the file's other versions to have been listed.
func (b *fileImport) restate(f facts.Fact, latest string) (_ facts.Fact, ok bool) {
	was, is, p := *f.File, *b.is, b.policy
	if was.Name != is.Name || was.Size != is.Size {
		return f, false
	}
	// An earlier release's name for a version may stand for several of today's, so it counts only until one of those has been seen.
	renamed := p.FormerVersion != nil && was.Version != is.Version && was.Version == latest && was.Version == b.formerVersion()
	// An overwrite can be backdated, so where a record has no time of writing, the store's sum must name the old bytes too.
	older := was.Written == 0 && is.Timed && f.Why.Listed != 0 && int64(is.Written) < time.Unix(f.Why.Listed, 0).Add(p.VaultAhead).Unix() &&
		was.SameByETag(is) && was.ModTime == is.ModTime && is.Checksum.Known() && was.Checksum == is.Checksum
	if (renamed || older && !was.Same(is)) && b.known.judge.Unchallenged(f) {
		was.Version, was.Written = is.Version, is.Written
		f.File, ok = &was, true
	}
	if p.Mirror && f.Why.Host != p.Host && b.known.judge.Same(b.file, f) { // the operator's word stands for later runs too
		why := *f.Why
		why.Host = p.Host
		f.Why, ok = &why, true
	}
	return f, ok
}

// mayRestate reports whether restate could give a fact the version of one of the job's files. It asks the vault nothing.
func (h *importer) mayRestate(file int, f facts.Fact) bool {
	is, former := h.job.Files.At(file), h.policy.FormerVersion
	return f.File.SameByETag(is) || former != nil && (is.Dated || former(is) == f.File.Version)
}

// formerVersion asks the vault only once.
func (b *fileImport) formerVersion() string {
	if b.former == nil {
		b.former = new(b.policy.FormerVersion(*b.is))
	}
	return *b.former
}
