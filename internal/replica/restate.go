package replica

import (
	"time"

	"mete/internal/facts"
)

// restate returns a fact under the version and the host that the job has for its file, where those are only other names for the fact's own.
// latest is the fact that was listed last, among those about other versions of the file.
func (b *fileImport) restate(f facts.Fact, latest facts.Fact) (_ facts.Fact, ok bool) {
	was, is, p := *f.File, *b.is, b.policy
	if was.Name != is.Name || was.Size != is.Size {
		return f, false
	}
	// An earlier release's name for a version may stand for several of today's, so it counts only until one of those has been seen.
	renamed := p.FormerVersion != nil && was.Version != is.Version && was.Version == latest.File.Version && was.Version == b.formerVersion()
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

// latestOfOthers returns the argument for restate.
func (b *fileImport) latestOfOthers(all []facts.Fact) facts.Fact {
	latest := facts.Fact{File: b.is, Why: &facts.Evidence{}}
	for _, f := range all {
		if f.File.Name == b.is.Name && f.File.Version != b.is.Version && f.Why.Listed >= latest.Why.Listed {
			latest = f
		}
	}
	return latest
}

// formerVersion asks the vault only once.
func (b *fileImport) formerVersion() string {
	if b.former == nil {
		b.former = new(b.policy.FormerVersion(*b.is))
	}
	return *b.former
}
