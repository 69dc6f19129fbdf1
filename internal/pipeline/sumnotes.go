package pipeline

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/resolve"
)

// SumNotes is the only writer of the note of weak checksums while a job runs; see depot.NoteSums.
//
// A sum that fails is struck from the note at the next sync, however the run then ends, since
// the vault may be mended without a new version. It is put back if the file matches after all.
type SumNotes struct {
	resolved resolve.Resolved
	log      *slog.Logger

	mu      sync.Mutex
	learnt  map[int]dataset.Checksum
	failing map[int]bool   // by file, of those that have ever failed
	unnoted bool           // failing has changed since the note was written
	untold  []dataset.File // that have failed since the last sync began
	hurried time.Time      // when a verdict last had a sync of its own
}

// NewSumNotes returns the SumNotes of a job.
func NewSumNotes(r resolve.Resolved, log *slog.Logger) *SumNotes {
	return &SumNotes{resolved: r, log: log, failing: map[int]bool{}, learnt: map[int]dataset.Checksum{}}
}

// Learn notes checksums that the job lacks, by file, for the next run.
func (s *SumNotes) Learn(sums map[int]dataset.Checksum) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.learnt, sums)
	return depot.NoteSums(s.resolved.Job, s.resolved.Home, s.learnt)
}

func (s *SumNotes) takeUntold() (files []dataset.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	files, s.untold = s.untold, nil
	return files
}

// judged records whether a file has matched its sum, and reports whether to sync at once. If many fail together, all but the first wait for the next sync.
func (s *SumNotes) judged(kept *depot.Depot, file int, match bool) (now bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := s.failing[file] == match
	if news {
		s.failing[file], s.unnoted = !match, true
	}
	if !match {
		why := facts.SumFailed
		if s.resolved.SumsGiven && s.resolved.Job.Files.At(file).Checksum.Trusted() {
			why = facts.HashFailed
		}
		kept.RetractFile(why, file)
		s.untold = append(s.untold, s.resolved.Job.Files.At(file))
	}
	if now = (news || !match) && time.Since(s.hurried) > syncEvery; now {
		s.hurried = time.Now()
	}
	return now
}

// save writes the verdicts so far to the note.
func (s *SumNotes) save() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unnoted || s.resolved.Home == "" || !depot.KeepsSums(s.resolved.Job) {
		return
	}
	s.unnoted = false
	files, judged := s.resolved.Job.Files, map[string]int{}
	for file := range s.failing {
		judged[files.At(file).Name] = file
	}
	err := depot.EditSums(s.resolved.Home, func(noted *depot.NotedSum) bool {
		if file, ok := judged[noted.Name]; ok {
			if *noted = (depot.NotedSum{File: files.At(file)}); s.failing[file] {
				noted.Checksum = dataset.Checksum{}
			}
		}
		return true
	})
	if err != nil {
		s.log.Warn("could not note which checksums have failed; the next run may hold to them, or fetch their files afresh", "err", err)
	}
}

// ForgetSpoilt follows done, when the newest copy of each file is a sound one.
func (s *SumNotes) ForgetSpoilt() {
	if len(s.resolved.Job.Spoilt) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err := depot.EditSums(s.resolved.Home, func(noted *depot.NotedSum) bool { return noted.Checksum.Known() })
	if err != nil {
		s.log.Warn("could not note that the files which had failed are sound; the next job may fetch them afresh", "err", err)
	}
}

// AnyFailing reports whether any of these files fails its checksum.
func (s *SumNotes) AnyFailing(files []int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(files, func(file int) bool { return s.failing[file] })
}
