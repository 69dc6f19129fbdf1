package hf

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"mete/internal/source/backend"
	"mete/internal/textfile"
)

// A token is a peer's token for the Hub. It is empty if there is none, which a public repository does not need.
type token struct {
	file    string // that it came from, or may yet come from
	current atomic.Pointer[string]
}

// newToken looks in the file, then in the variables that the Hub's own client reads, and then where 'hf auth login' saves a token.
func newToken(file string) (*token, error) {
	t, text := new(token), cmp.Or(os.Getenv("HF_TOKEN"), os.Getenv("HUGGING_FACE_HUB_TOKEN"))
	if file != "" || text == "" {
		t.file = cmp.Or(file, savedTokenPath())
		saved, err := textfile.Read(t.file)
		if err != nil && file != "" {
			return nil, backend.UnreadableCredentials(err)
		}
		text = string(saved)
	}
	if !t.set(text) {
		return nil, errors.New("HF_TOKEN, or the file in --credentials, must hold a Hugging Face token and nothing else")
	}
	return t, nil
}

func (t *token) get() string { return *t.current.Load() }

// set reports false for a text that is no token, and then changes nothing.
func (t *token) set(text string) bool {
	if text = strings.TrimSpace(text); strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return false
	}
	t.current.Store(&text)
	return true
}

// renewedSince reads the file again, and reports whether there is now another token than one that was refused.
func (t *token) renewedSince(refused string) bool {
	if backend.Replaceable(t.file) {
		if text, err := textfile.Read(t.file); err == nil && len(text) > 0 { // it may be half written
			t.set(string(text))
		}
	}
	return t.get() != refused
}

func savedTokenPath() string {
	cache := cmp.Or(os.Getenv("XDG_CACHE_HOME"), os.Getenv("HOME")+"/.cache")
	return cmp.Or(os.Getenv("HF_TOKEN_PATH"), filepath.Join(cmp.Or(os.Getenv("HF_HOME"), filepath.Join(cache, "huggingface")), "token"))
}
