package facts

import (
	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/state"
)

// A Census says what the base of a log has about the files of one job. An import takes it as it reads the
// base, so that the job's compaction mostly need not read the base again.
type Census struct {
	job   dataset.Hash
	base  uint64     // see BaseID
	about bitset.Set // the files whose facts there are of use
	tally
}

// A tally says whether a base is worth keeping. It counts runs of facts about one file.
type tally struct {
	kept, dead int
	open       bool // some fact has yet to be made Final
	whole      bool // the base is not damaged
}

func (t tally) stale() bool { return t.open || t.dead > t.kept/worthRewriting || !t.whole }

// keeps reports whether a finished job keeps a fact about one of its files, and whether it must first make that Final.
func (j *Judge) keeps(file int, f Fact) (keeps, open bool) {
	same := j.Same(file, f)
	return same || j.mayBeOtherwiseNamed(file, f), same && !f.Why.Final && !f.Why.Partial
}

// ScanBase is the function of that name, and also takes a census for the judge's job. It calls visit for one file's facts at a time.
func (j *Judge) ScanBase(folder state.Folder, visit func([]Fact)) (*Census, error) {
	c := &Census{job: j.job.ID, base: BaseID(folder), about: bitset.New(j.job.Files.Len())}
	find := dataset.NewIndex(j.job.Files).Finder()
	found, err := scan(folder, baseNames, func(record []Fact) {
		for facts := range ByFile(record) {
			file, keeps := find(facts[0].File.Name)
			open := false
			if keeps {
				keeps, open = j.keeps(file, facts[0])
			}
			if keeps {
				c.about.Add(file)
				c.kept, c.open = c.kept+1, c.open || open
			} else {
				c.dead++
			}
			visit(facts)
		}
	})
	c.whole = found.Compacted
	return c, err
}

// UseCensus comes before Compact. The census may be nil, or of another job or base, and then counts for nothing.
func (l *Log) UseCensus(c *Census) { l.census = c }

// sparesBase reports whether the census has all that a compaction which keeps the base would learn from it.
func (c *compaction) sparesBase(tail *Index) bool {
	if c.census == nil || len(c.heirs) > 0 || c.census.job != c.judge.job.ID || c.census.base != BaseID(c.folder) {
		return false
	}
	for file := range c.census.about.All() {
		if tail.Has(file) {
			return false
		}
	}
	return true
}
