// Package demo shows one bad night in the lab: peers that crash, stall and lie,
// and the exact copies and small bill that come of it anyway. It then shows a second release and a rollback.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"mete/internal/lab"
)

//go:embed scenario.json
var scenario string

// Run plays the demo with peers that run program. On a terminal with room it
// draws the fleet live, and anywhere else it writes plain lines. If web is an
// address, the fleet's status page is served there meanwhile.
func Run(ctx context.Context, program string, seed uint64, web string, out io.Writer) error {
	sc, err := lab.ReadScenario(strings.NewReader(scenario))
	if err != nil {
		return err
	}
	sc.Seed = seed
	fmt.Fprintf(out, "%d peers in %d regions each need the same %s from a vault that bills by the\n", sc.Peers, sc.Regions, humanize.Bytes(uint64(sc.Vault.Bytes)))
	fmt.Fprintf(out, "chunk and publishes one checksum. %s\n\n", sc.About)

	var story story
	var live *screen
	narrate := lab.Narrate(out, 3*time.Second)
	if fits(out, sc) {
		live = &screen{out: out}
	}
	serving := func(url string) { fmt.Fprintf(out, "You can also watch at %s\n\n", url) }
	report, err := lab.Run(ctx, sc, lab.Options{Program: program, Web: web, Serving: serving, Watch: func(s lab.Status) {
		caught := story.follow(s)
		if live != nil {
			live.draw(frame(s, &story))
			return
		}
		narrate(s)
		for _, line := range caught {
			fmt.Fprintln(out, line)
		}
	}})
	if err != nil {
		return err
	}
	fmt.Fprint(out, "\n", summary(report))
	if !report.Holds {
		return errors.New(strings.Join(report.Misses, "; "))
	}
	return showReleases(ctx, program, out)
}

func fits(out io.Writer, sc *lab.Scenario) bool {
	file, ok := out.(*os.File)
	if !ok || os.Getenv("TERM") == "dumb" {
		return false
	}
	width, height, err := term.GetSize(int(file.Fd()))
	return err == nil && width >= sc.Regions*cellWidth && height > sc.Peers/sc.Regions+otherLines
}

// A story is what has happened so far, a line for each thing.
type story struct {
	lines  []string
	steps  int
	caught []string
}

// follow adds what is new in s, and returns the lines about liars among it.
func (st *story) follow(s lab.Status) (caught []string) {
	for _, step := range s.Steps[st.steps:] {
		st.lines = append(st.lines, fmt.Sprintf("%5.1f s  %v", step.Seconds, step))
	}
	st.steps = len(s.Steps)
	for _, p := range s.Peers {
		for _, c := range p.Convicted {
			if !p.Liar && !slices.Contains(st.caught, c.Peer) {
				st.caught = append(st.caught, c.Peer)
				caught = append(caught, fmt.Sprintf("%5.1f s  %s convicts %s: %s", s.Elapsed.Seconds(), p.Name, c.Peer, c.Reason))
			}
		}
	}
	st.lines = append(st.lines, caught...)
	return caught
}

func summary(r *lab.Report) string {
	var most, gone int64
	for _, p := range r.Peers {
		if !p.Liar {
			most = max(most, p.Reads)
			if !p.Exact && len(p.Breaches) == 0 {
				gone++
			}
		}
	}
	direct := r.Chunks * int64(r.Honest)
	var b strings.Builder
	fmt.Fprintf(&b, "Hash check  %d exact copies after %.0f s; %d honest peers stayed dead\n", r.Exact, r.Seconds, gone)
	fmt.Fprintf(&b, "Liars       %d of %d convicted\n", r.Caught, r.Liars)
	fmt.Fprintf(&b, "The bill    %7s chunks for the %d honest peers, %s at most for one\n", humanize.Comma(r.Reads), r.Honest, humanize.Comma(most))
	fmt.Fprintf(&b, "Direct      %7s chunks, %s for each: %.0f times as much\n", humanize.Comma(direct), humanize.Comma(r.Chunks), float64(direct)/float64(max(r.Reads, 1)))
	return b.String()
}
