package replica

import (
	"time"

	"mete/internal/facts"
)

// restate returns a fact under the version and the host that the job has for its file, where those are only other names for the fact's own.
func (b *fileImport) restate(f facts.Fact) (_ facts.Fact, ok bool) {
	was, is, p := *f.File, *b.is, b.policy
	if was.Name != is.Name || was.Size != is.Size {
		return f, false
	}
	renamed := is.Dated && p.FormerVersion != nil && was.Version != is.Version && was.Version == b.formerVersion() // by release dea0d410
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

// formerVersion asks the vault only once.
func (b *fileImport) formerVersion() string {
	if b.former == nil {
		b.former = new(b.policy.FormerVersion(*b.is))
	}
	return *b.former
}
