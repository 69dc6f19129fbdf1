package dataset

import "strings"

// HasFileIn reports whether a tree has a plain file below a prefix. A new disk has none, though it may have lost+found.
func HasFileIn(tree []File, prefix string) bool {
	for i, _ := Search(tree, prefix); i < len(tree) && strings.HasPrefix(tree[i].Name, prefix); i++ {
		if tree[i].Mode.IsRegular() {
			return true
		}
	}
	return false
}
