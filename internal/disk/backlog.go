package disk

// syncCostBytes is about how much a disk can write in the time that one more sync takes, among many that overlap.
const syncCostBytes = 256 << 10

// SyncAllIsQuicker guesses whether one SyncAll of a folder's disk would end before so many syncs of single files or folders.
// It would not if other programs have written much that it must wait for.
func SyncAllIsQuicker(fsys FS, folder string, syncs int) bool {
	_, real := fsys.(osFS)
	return !real || backlog(folder) <= int64(syncs)*syncCostBytes
}
