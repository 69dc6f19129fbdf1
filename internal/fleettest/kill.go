package fleettest

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing/synctest"
)

// Kill acts as SIGKILL does on an agent. The peer shares the test's process, so it is in fact stopped. But nothing
// that it sends from now on arrives, and whatever it writes is undone. Kill ends any faults of the Net.
func (p *Peer) Kill() {
	f := p.fleet
	f.Helper()
	synctest.Wait()
	before := p.files()
	f.Net.Pause(p.Name)
	p.Stop()
	f.Net.Reset(p.Name)
	f.Net.Heal()
	after := p.files()
	for path := range after {
		if _, ok := before[path]; !ok {
			f.Must(os.Remove(path))
		}
	}
	for path, text := range before {
		if now, ok := after[path]; !ok || now != text {
			f.Must(os.MkdirAll(filepath.Dir(path), 0o755))
			f.Must(os.WriteFile(path, []byte(text), 0o644))
		}
	}
}

// files returns the contents of the regular files in an agent's folder, by their paths.
func (p *Peer) files() map[string]string {
	files := map[string]string{}
	p.fleet.Must(filepath.WalkDir(p.Out, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	return files
}
