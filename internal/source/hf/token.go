package hf

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"mete/internal/source/backend"
	"mete/internal/textfile"
)

// findToken looks in the file, then in HF_TOKEN, and then where 'hf auth login' saves a token. A public repository needs none.
func findToken(file string) (string, error) {
	token := os.Getenv("HF_TOKEN")
	if file != "" || token == "" {
		text, err := textfile.Read(cmp.Or(file, savedTokenPath()))
		if err != nil && file != "" {
			return "", backend.UnreadableCredentials(err)
		}
		token = string(text)
	}
	if token = strings.TrimSpace(token); strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", errors.New("HF_TOKEN, or the file in --credentials, must hold a Hugging Face token and nothing else")
	}
	return token, nil
}

func savedTokenPath() string {
	cache := cmp.Or(os.Getenv("XDG_CACHE_HOME"), os.Getenv("HOME")+"/.cache")
	return cmp.Or(os.Getenv("HF_TOKEN_PATH"), filepath.Join(cmp.Or(os.Getenv("HF_HOME"), filepath.Join(cache, "huggingface")), "token"))
}
