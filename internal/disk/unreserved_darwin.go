package disk

// Unreserved is as on Linux. There is no tmpfs here.
func Unreserved(File) bool { return false }

// Unreserve is as on Linux. It frees nothing here.
func Unreserve(FS, string) bool { return false }
