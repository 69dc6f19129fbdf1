package disk

// A file here is no Director, so all writes go through the cache.

func preferHugePages([]byte) {}
