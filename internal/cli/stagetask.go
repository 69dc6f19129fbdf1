package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/stage"
)

var (
	// notSent are the flags that act on the coordinator alone, or have their own place in a Task.
	notSent = []string{"out", "timeout", "json", "log-format", "dataset"}
	// fileFlags name a file on this machine, which the hosts are sent.
	fileFlags = []string{"credentials", "checksums", "seal", "seed-file", "files-from"}
)

// maxSentFile bounds each of fileFlags.
const maxSentFile = 256 << 20

// task gathers what the hosts need of this machine's flags, settings, files and environment.
func (s *stageFlags) task(ctx context.Context, rawURL string) (task stage.Task, err error) {
	if path, ok := source.LocalPath(rawURL); ok && !filepath.IsAbs(path) { // a shared folder, and the hosts start elsewhere
		here, err := os.Getwd()
		if err != nil {
			return task, err
		}
		rawURL = here + "/" + rawURL
	}
	task = stage.Task{URL: rawURL, Out: s.out, Flags: map[string][]string{}, Files: map[string]stage.File{}}
	for name, setting := range given(s.set) {
		switch {
		case slices.Contains(notSent, name):
		case slices.Contains(fileFlags, name) && !resolve.IsURL(setting.Values[0]):
			if task.Files[name], err = readToSend(setting.Values[0]); err != nil {
				return task, fmt.Errorf("--%s: %w", name, err)
			}
		default:
			task.Flags[name] = setting.Values
		}
	}
	err = sendEnvironment(ctx, &task, rawURL, s.seal, s.checksums)
	return task, err
}

func readToSend(path string) (stage.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return stage.File{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxSentFile+1))
	if len(data) > maxSentFile {
		err = fmt.Errorf("%s is over the %d MiB that stage sends to each host; serve it, and give its URL", path, maxSentFile>>20)
	}
	return stage.File{Path: path, Data: data}, err
}

// checkTask finds the mistakes that every host would, before any is launched.
func checkTask(task stage.Task) error {
	g, files, err := flagsOf(task)
	defer files.close()
	if err == nil {
		_, err = g.terms(task.URL)
	}
	return files.explain(err)
}
