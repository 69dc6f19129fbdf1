package backend

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"mete/internal/dataset"
)

// A contradiction is an answer about a file or a folder that does not fit the listing which
// named it. Either the tree has just changed, or some part of the vault is stale or broken.
// It is the second if the same listing keeps being contradicted.
type contradiction struct {
	what    string       // names the file, and what to do
	listing dataset.Hash // of all that was listed by then
	outwait time.Duration
}

const (
	// contradictionsBorne is how many listings in a row may be contradicted alike by chance.
	contradictionsBorne = 2
	// CacheLife is how long a cache is given to catch up. nginx's open_file_cache takes a minute unless told otherwise.
	CacheLife = 2 * time.Minute
	// folderOutwait is the least that one folder is given, since many reads may ask for it at once.
	folderOutwait = 20 * time.Second
)

func (c *contradiction) Error() string { return ErrUnsteady.Error() + ": " + c.what }
func (c *contradiction) Unwrap() error { return ErrUnsteady }

// Contradiction returns an ErrUnsteady that a Memory makes fatal once it has recurred for outwait. what names the file, and what to do.
func Contradiction(outwait time.Duration, what string) error {
	return &contradiction{what: what, outwait: outwait}
}

// Unserved turns "not found" into a contradiction, for something that was just listed.
func Unserved(name string, err error, otherAdvice ...string) error {
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	what := fmt.Sprintf("%q is listed, but is not found when it is asked for; have the server serve it, or take it out of the tree", name)
	return Contradiction(0, strings.Join(append([]string{what}, otherAdvice...), "; or "))
}

// Stale is the contradiction of a file that is served in another version than it is listed in.
func Stale(name string, listed, served any) error {
	return &contradiction{outwait: CacheLife,
		what: fmt.Sprintf("%q is listed as of %v, but served as of %v; if a cache is stale, clear it and run again", name, listed, served)}
}

// Against notes which listing an error contradicts, if it is a contradiction.
func Against(listing dataset.Hash, err error) error {
	if c, ok := errors.AsType[*contradiction](err); ok {
		c.listing = listing
	}
	return err
}

// A doubt is how often one listing has been contradicted, and since when.
type doubt struct {
	times int
	since time.Time
}

type doubts map[dataset.Hash]doubt

// add counts a contradiction, and returns a fatal error if that has lasted.
func (all *doubts) add(key dataset.Hash, what string, outwait time.Duration) error {
	if *all == nil {
		*all = doubts{}
	}
	d, known := (*all)[key]
	if d.times++; !known {
		d.since = time.Now()
	}
	if (*all)[key] = d; d.times > contradictionsBorne && time.Since(d.since) >= outwait {
		return fmt.Errorf("%w: %s", ErrInconsistent, what)
	}
	return nil
}

// Conclude takes the outcome of a listing, and makes a contradiction fatal once it has lasted.
func (m *Memory) Conclude(l Listing, err error) (Listing, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c, ok := errors.AsType[*contradiction](err)
	if err == nil {
		m.doubts = nil
	}
	if !ok {
		return l, err
	}
	return l, cmp.Or(m.doubts.add(c.listing, c.what, c.outwait), err)
}

// ConcludeFolder is conclude for one folder, which is also asked for outside a listing, as to confirm a read.
func (m *Memory) ConcludeFolder(folder *url.URL, err error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := SumOf(folder.Host, folder.Path)
	if c, ok := errors.AsType[*contradiction](err); ok {
		return cmp.Or(m.folderDoubts.add(key, c.what, max(c.outwait, folderOutwait)), err)
	} else if err == nil {
		delete(m.folderDoubts, key)
	}
	return err
}
