package demo

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"mete/internal/lab"
)

const (
	barWidth   = 11
	cellWidth  = 26 // a peer's name, bar and word
	storyLines = 4
	otherLines = storyLines + 4 // of a frame, beside the peers' rows
)

// Colours, by their ANSI numbers.
const (
	dim    = 2
	red    = 31
	green  = 32
	yellow = 33
	cyan   = 36
)

// A screen redraws the last lines of a terminal in place. It changes none of the
// terminal's modes, so there is nothing to put back, however the program ends.
type screen struct {
	out   io.Writer
	drawn int
}

func (s *screen) draw(lines []string) {
	const up, clearRest = "\r\x1b[%dA", "\x1b[K"
	var b strings.Builder
	if s.drawn > 0 {
		fmt.Fprintf(&b, up, s.drawn)
	}
	for _, line := range lines {
		b.WriteString(line + clearRest + "\n")
	}
	s.drawn = len(lines)
	io.WriteString(s.out, b.String())
}

// frame lays out a column for each region, the totals, and the end of the story.
func frame(s lab.Status, st *story) []string {
	var lines []string
	region, row := 0, 0
	add := func(text string) {
		if row == len(lines) {
			lines = append(lines, "")
		}
		lines[row] += text
		row++
	}
	for _, p := range s.Peers {
		if p.Region != region {
			region, row = p.Region, 0
			add(paint(dim, fmt.Sprintf("region %-*d", cellWidth-len("region "), region)))
		}
		add(cell(p, slices.Contains(st.caught, p.Name)))
	}
	up, done, _ := s.Honest()
	lines = append(lines, "", fmt.Sprintf("%5.1f s  %d of %d done, %d liars caught, %s chunks billed",
		s.Elapsed.Seconds(), done, up, len(st.caught), humanize.Comma(s.Reads)), "")
	recent := make([]string, storyLines)
	copy(recent, st.lines[max(len(st.lines)-storyLines, 0):])
	for _, line := range recent {
		lines = append(lines, fmt.Sprintf("%.*s", region*cellWidth-1, line)) // a wrapped line would spoil the count
	}
	return lines
}

func cell(p lab.PeerStatus, caught bool) string {
	colour, word := cyan, fmt.Sprintf("%d%%", int(100*p.Held))
	switch {
	case caught:
		colour, word = red, "CAUGHT"
	case p.Liar:
		colour, word = red, "lying"
	case p.State == lab.Down:
		colour, word = dim, "killed"
	case p.State == lab.Paused:
		colour, word = yellow, "paused"
	case p.State == lab.Done:
		colour, word = green, "done"
	case p.Held >= 1: // every piece is there, but the checksum has yet to match
		word = "checking"
	}
	full := int(min(max(p.Held, 0), 1) * barWidth)
	bar := strings.Repeat("█", full) + strings.Repeat("·", barWidth-full)
	return fmt.Sprintf("%-4s", p.Name) + paint(colour, fmt.Sprintf("%s %-*s", bar, cellWidth-barWidth-5, word))
}

func paint(colour int, text string) string {
	if os.Getenv("NO_COLOR") != "" {
		return text
	}
	return fmt.Sprintf("\x1b[%dm%s\x1b[0m", colour, text)
}
