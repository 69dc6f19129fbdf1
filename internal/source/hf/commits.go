package hf

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"regexp"
	"sync"
	"unique"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

var commitForm = regexp.MustCompile(`^[0-9a-f]{40}$`)

// commitKey names, in a context, the commit to list.
type commitKey struct{}

// Freeze looks up the revision's commit, as the Hub's own client does. A mirror may not know that request.
// The listing then goes by the revision's name, and also reports any lasting refusal.
func (h *hub) Freeze(ctx context.Context) (context.Context, bool, error) {
	found := struct{ SHA string }{h.revision}
	if !commitForm.MatchString(found.SHA) {
		resp, err := h.send(ctx, http.MethodGet, h.api+"/revision/"+h.revision+"?expand=sha", 0, backend.WholeFile)
		if err == nil {
			err = objects.DecodeJSON(resp, &found)
		}
		if err != nil && !backend.Fatal(err) && !errors.Is(err, objects.ErrGarbled) {
			return ctx, false, err
		} else if !commitForm.MatchString(found.SHA) {
			return ctx, false, nil
		}
	}
	return context.WithValue(ctx, commitKey{}, found.SHA), true, nil
}

// servedCommit returns the commit that the Hub named in an answer, or in a redirect on the way to it.
func servedCommit(resp *http.Response) string {
	for ; resp != nil; resp = resp.Request.Response {
		if commit := commitForm.FindString(resp.Header.Get("X-Repo-Commit")); commit != "" {
			return commit
		}
	}
	return ""
}

// commitsKept is how many versions of files have their commits remembered, at least. The Hub advises at most 100,000 files in a repository.
const commitsKept = 1 << 18

// commits say in which commit each version of a file was last seen. They only guide reads, each of which is held to its version anyway.
// The zero value is empty.
type commits struct {
	mu            sync.Mutex
	recent, older map[uint64]unique.Handle[string]
}

var commitsSeed = maphash.MakeSeed()

func (c *commits) note(path, id, commit string) {
	if commit == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil || len(c.recent) >= commitsKept {
		c.recent, c.older = map[uint64]unique.Handle[string]{}, c.recent
	}
	c.recent[maphash.Comparable(commitsSeed, [2]string{path, id})] = unique.Make(commit)
}

// find returns "" for a version that has not been seen.
func (c *commits) find(path, id string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := maphash.Comparable(commitsSeed, [2]string{path, id})
	if commit, ok := c.recent[key]; ok {
		return commit.Value()
	} else if commit, ok := c.older[key]; ok {
		return commit.Value()
	}
	return ""
}
