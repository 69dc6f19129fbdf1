//go:build !full

package dataset

// writeProtected does nothing outside the full-size tests.
func writeProtected(files []File) []File { return files }
