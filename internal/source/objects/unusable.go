package objects

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// isFolder reports whether a key is the usual marker of a folder: empty, and with a slash at its end.
func (k Key) isFolder() bool {
	return k.Size == 0 && (k.Name == "" || strings.HasSuffix(k.Name, "/"))
}

// usable reports whether a file or a folder can be named after a key.
func (k Key) usable() bool {
	return dataset.ValidName(k.Name) || k.isFolder() && (k.Name == "" || dataset.ValidName(strings.TrimSuffix(k.Name, "/")))
}

// Usable refuses the keys that are not usable, or leaves them out if skip is set. gaps then name them.
func Usable(keys []Key, prefix string, skip bool) (usable []Key, gaps []string, err error) {
	if !slices.ContainsFunc(keys, func(k Key) bool { return !k.usable() }) {
		return keys, nil, nil
	}
	var skipped []string
	files := map[string]string{} // keys by the paths that other tools would give them
	for _, k := range keys {
		if slices.Contains(strings.Split(k.Name, "/"), "..") {
			return nil, nil, backend.UnsafeName(k.Name)
		}
		if plain := path.Clean("/" + k.Name); !strings.HasSuffix("/"+k.Name, "/") {
			if other, taken := files[plain]; taken {
				return nil, nil, fmt.Errorf("%w: it lists %.300q and %.300q, which are one path; remove one", backend.ErrUnsupported, other, k.Name)
			}
			files[plain] = k.Name
		}
		if k.usable() {
			usable = append(usable, k)
		} else {
			skipped = append(skipped, prefix+k.Name)
		}
	}
	if !skip {
		return nil, nil, fmt.Errorf("%w, or add --skip-unusable-keys to leave out such keys (%d in all)", backend.UnsafeName(skipped[0]), len(skipped))
	}
	const mostNamed = 20
	return usable, []string{fmt.Sprintf("%d of the tree's keys are no usable paths, and are left out, beginning with %.300q", len(skipped), skipped[:min(len(skipped), mostNamed)])}, nil
}
