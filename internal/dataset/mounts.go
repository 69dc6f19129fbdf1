package dataset

import "strings"

// HasFileIn reports whether a tree has a plain file below a prefix. A new disk has none, though it may have lost+found.
func HasFileIn[L Listed](listed L, prefix string) bool {
	tree := ListOf(listed)
	for i, _ := Search(tree, prefix); i < tree.Len() && strings.HasPrefix(tree.At(i).Name, prefix); i++ {
		if tree.At(i).Mode.IsRegular() {
			return true
		}
	}
	return false
}
