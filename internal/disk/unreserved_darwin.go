package disk

// Unreserved is as on Linux. There is no tmpfs here.
func Unreserved(File) bool { return false }
