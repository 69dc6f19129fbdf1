package disk

// An Account is always nil on macOS, whose disks make inodes on demand.
type Account struct{}

// OpenAccount returns nil.
func OpenAccount(FS, string) *Account { return nil }

// Close does nothing.
func (*Account) Close() {}

// TakeTurn does not wait.
func (*Account) TakeTurn() (end func()) { return func() {} }

// Enter does nothing.
func (*Account) Enter(int64) {}

// Others returns zero.
func (*Account) Others() int64 { return 0 }
