package fleettest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// EachFile calls f with every plain file at or below root.
func EachFile(root string, f func(name string, data []byte)) error {
	return filepath.WalkDir(root, func(path string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		f(strings.TrimPrefix(path, root), data)
		return err
	})
}

// TreeSum hashes the names and bytes of a tree, less its seal. It shares no code with the program.
func TreeSum(root string) (string, error) {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return "", err
	}
	h := sha256.New()
	err = EachFile(root, func(name string, data []byte) {
		if name != "/.mete.seal" {
			fmt.Fprintf(h, "%q %x\n", name, sha256.Sum256(data))
		}
	})
	return fmt.Sprintf("%x", h.Sum(nil)), err
}
