package s3

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// isFolder reports whether a key is the usual marker of a folder: empty, and with a slash at its end.
func (k key) isFolder() bool {
	return k.size == 0 && (k.name == "" || strings.HasSuffix(k.name, "/"))
}

// usable reports whether a file or a folder can be named after a key.
func (k key) usable() bool {
	return dataset.ValidName(k.name) || k.isFolder() && (k.name == "" || dataset.ValidName(strings.TrimSuffix(k.name, "/")))
}

// usableKeys refuses the keys that are not usable, or leaves them out if the operator allows. gaps then name them.
func (s *Bucket) usableKeys(keys []key) (usable []key, gaps []string, err error) {
	if !slices.ContainsFunc(keys, func(k key) bool { return !k.usable() }) {
		return keys, nil, nil
	}
	var skipped []string
	files := map[string]string{} // keys by the paths that other tools would give them
	for _, k := range keys {
		if slices.Contains(strings.Split(k.name, "/"), "..") {
			return nil, nil, backend.UnsafeName(k.name)
		}
		if plain := path.Clean("/" + k.name); !strings.HasSuffix("/"+k.name, "/") {
			if other, taken := files[plain]; taken {
				return nil, nil, fmt.Errorf("%w: it lists %.300q and %.300q, which are one path; remove one", backend.ErrUnsupported, other, k.name)
			}
			files[plain] = k.name
		}
		if k.usable() {
			usable = append(usable, k)
		} else {
			skipped = append(skipped, s.key+k.name)
		}
	}
	if !s.options.SkipUnusableKeys {
		return nil, nil, fmt.Errorf("%w, or add --skip-unusable-keys to leave out such keys (%d in all)", backend.UnsafeName(skipped[0]), len(skipped))
	}
	const mostNamed = 20
	return usable, []string{fmt.Sprintf("%d of the tree's keys are no usable paths, and are left out, beginning with %.300q", len(skipped), skipped[:min(len(skipped), mostNamed)])}, nil
}
