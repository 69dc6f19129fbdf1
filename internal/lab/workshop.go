package lab

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// A Workshop is a temporary folder in which to run commands. Those and the folder go when it is closed, or when this process ends in any way.
type Workshop struct {
	Dir     string
	janitor *janitor
}

// OpenWorkshop makes the folder.
func OpenWorkshop() (*Workshop, error) {
	dir, err := os.MkdirTemp("", "mete-lab-")
	if err != nil {
		return nil, err
	}
	j, err := hireJanitor(dir)
	if err != nil {
		os.Remove(dir)
		return nil, err
	}
	return &Workshop{dir, j}, nil
}

// Command returns one that runs in the folder. It keeps its state there too, and sees none of the user's settings for mete.
func (w *Workshop) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = w.Dir
	cmd.Env = append(slices.DeleteFunc(os.Environ(), isSetting), "XDG_STATE_HOME="+filepath.Join(w.Dir, "state"), "XDG_CACHE_HOME="+filepath.Join(w.Dir, "cache"))
	w.janitor.adopt(cmd)
	return cmd
}

// Close ends the commands, and removes the folder.
func (w *Workshop) Close() { w.janitor.dismiss() }
