package tripwire

// A Mark proves that a file was left alone, without relying on its times. If MarkOf gives the same mark at two
// moments, then both calls saw the same file, and no program wrote to it in between, even through a mapping.
// The zero Mark proves nothing.
type Mark int32

// Proves reports whether the file has been left alone since it had the earlier mark.
func (m Mark) Proves(earlier Mark) bool { return m != 0 && m == earlier }
