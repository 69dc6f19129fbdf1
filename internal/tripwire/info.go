package tripwire

import "mete/internal/disk"

// StampFrom is StampOf for a caller who has just looked at the file.
func StampFrom(info disk.Info) Stamp { return Stamp{info.ID, info.Size, info.Modified, info.Changed} }
