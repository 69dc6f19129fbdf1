package disk

// HasCache is true of every disk here.
func HasCache(FS, string) bool { return true }

// resident reports none, since ReadStored invalidates the pages of what it reads here.
func (rawFile) resident(int64, int64) (some, all bool) { return false, false }

func (rawFile) evict(int64, int64) {}
