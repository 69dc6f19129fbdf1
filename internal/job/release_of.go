package job

import (
	"crypto/sha256"
	"regexp"
	"strings"

	"mete/internal/dataset"
)

var releaseWords = regexp.MustCompile(` (rule|version)=\w+`)

// ReleaseOf hashes the words of a job's description that a new seal or new data would change.
func ReleaseOf(about string) dataset.Hash {
	return sha256.Sum256([]byte(strings.Join(releaseWords.FindAllString(about, 2), "")))
}

var pathWord = regexp.MustCompile(` path=\w+`)

// SamePaths reports whether two jobs' descriptions are of the same files in the vault, in any versions.
func SamePaths(about, other string) bool {
	return pathWord.FindString(about) == pathWord.FindString(other)
}
