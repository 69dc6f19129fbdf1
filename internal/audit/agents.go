package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// openSecondVault gives agents a second dataset. It has other bytes under many of the same names, and another kind of vault, which never fails.
func (s *stage) openSecondVault() error {
	if s.Form != withDatasets {
		return nil
	}
	second := *s
	second.Seed, second.top, second.checksums, second.Parts = ^s.Seed, "more", "", nil
	second.Source = sources[(slices.Index(sources, s.Source)+1)%(len(sources)-1)] // but no path, which needs its own size of chunk
	s.second = &second
	return second.openVault()
}

// makeAgent has a peer sync both datasets, beside a third that always fails.
func (s *stage) makeAgent(w *Watcher, peer int) error {
	const table = "[dataset.%s]\nurl = %q\nout = %q\n"
	w.second = s.second.view(w.Name)
	w.dataset, w.second.dataset, w.second.device = s.top, s.second.top, w.device
	config := fmt.Appendf(nil, table, "absent", s.path("absent")+"/", filepath.Join(w.Folder, "absent"))
	var both access
	for _, d := range s.datasets() {
		vault, err := d.reach(w.Name)
		if err != nil {
			return err
		}
		both.env = append(both.env, vault.env...)
		config = fmt.Appendf(config, table, d.top, vault.url, filepath.Join(w.Folder, d.top))
		if d.checksums != "" {
			config = fmt.Appendf(config, "checksums = %q\n", d.checksums)
		}
	}
	shared, path := *s, s.path(w.Name+".toml")
	shared.checksums = ""
	w.Command = slices.Concat(both.command(s.program, "agent", "--config", path, "--settle", "1s", "--every", "5s"), shared.declaration(), s.identity(peer))
	return os.WriteFile(path, config, 0o644)
}
