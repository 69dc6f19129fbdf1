package disk

// KeepsACLs reports false, since macOS has no POSIX access lists.
func KeepsACLs(FS, string) bool { return false }
