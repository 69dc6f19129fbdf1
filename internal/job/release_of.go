package job

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"mete/internal/dataset"
)

var releaseWords = regexp.MustCompile(` (rule|version)=\w+`)

// ReleaseOf hashes the words of a job's description that a new seal or new data would change.
func ReleaseOf(about string) dataset.Hash {
	return sha256.Sum256([]byte(strings.Join(releaseWords.FindAllString(about, 2), "")))
}

const requestWord = " request="

// Greeting is the job's description as it is sent to other nodes.
func (j *Job) Greeting() string {
	if j.Request == "" {
		return j.String()
	}
	return fmt.Sprintf("%s%s%.4x", j, requestWord, sha256.Sum256([]byte(j.Request)))
}

// Described returns the part of a Greeting that String gives.
func Described(greeting string) string {
	about, _, _ := strings.Cut(greeting, requestWord)
	return about
}

// SameDataset reports whether two Greetings are of releases of one dataset: their nodes asked the vault for the same thing.
func SameDataset(greeting, other string) bool {
	request := greeting[len(Described(greeting)):]
	return request != "" && strings.HasSuffix(other, request)
}
