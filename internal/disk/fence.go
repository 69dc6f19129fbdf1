package disk

// A Fence says whether this process may still change what it has locked.
type Fence interface{ Check() error }

// Fenced returns an FS that asks a fence just before each change, whether that is made by a name or through an open file.
func Fenced(fsys FS, fence Fence) FS {
	if o, real := fsys.(osFS); real {
		o.fence = fence
		return o
	}
	return fsys
}

// ask is Check for a fence that may be nil.
func ask(fence Fence) error {
	if fence == nil {
		return nil
	}
	return fence.Check()
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := ask(f.fence); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f osFile) Truncate(size int64) error {
	if err := ask(f.fence); err != nil {
		return err
	}
	return f.File.Truncate(size)
}
