package memfs

// Quirks are the ways in which some real disks tell less than ext4 does.
type Quirks struct {
	HidesWrites    bool // a write need not move any time, so what Rot does may be an edit
	UncountedLinks bool // Stat gives each file one name, however many it has
}

// SetQuirks comes before the disk is used.
func (m *FS) SetQuirks(q Quirks) { m.quirks = q }

// HidesWrites implements disk.FS.
func (m *FS) HidesWrites(string) bool { return m.quirks.HidesWrites }

// Renumber gives every file and folder a new ID and change time, as a restore from backup does.
func (m *FS) Renumber() {
	m.mu.Lock()
	defer m.mu.Unlock()
	visit("/", m.root, func(_ string, n *node) {
		m.lastID++
		n.id = m.lastID
		n.touched++
	})
}
