package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"mete/internal/doubt"
	"mete/internal/publish"
	"mete/internal/repo"
	"mete/internal/source"
)

func init() { commands = append(commands, publishCommand) }

type publishFlags struct {
	repositoryFlags
	publish.Options
	cut    sealFlags
	allow  []string
	dryRun bool
}

func publishCommand() *cobra.Command {
	var p publishFlags
	cmd := &cobra.Command{
		Use:   "publish DIR URL --as NAME",
		Short: "Put a folder in a repository as a named release, and point the fleet at it",
		Long: `Publish adds the folder DIR to the repository at URL as a named release, and then
points the fleet at that release. It uploads only the files that the repository
lacks. Nodes copy the release with 'mete agent' or 'mete get' and --release current.

URL is a folder, or a prefix on S3, Google Cloud Storage or Azure. It must be empty
the first time. Any web server that serves ranges can serve such a folder to nodes.

Publish overwrites nothing that a release uses, so nodes may sync meanwhile. If
publish is interrupted, the same command resumes. A NAME can never be used for other
content. Publishing the same content under the same NAME only points the fleet at it.

The repository remembers --peers and --chunk-size for the next release.`,
		Example: `  mete publish ./ref s3://archive/ref/ --as 2027-01-09 --peers 800
  mete publish ./ref s3://archive/ref/ --as 2027-01-10 --dry-run
  mete publish ./ref /srv/www/ref/ --as 2027-01-10 --no-switch`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := p.check(cmd, args[0], args[1]); err != nil {
				return err
			}
			err := p.change(cmd, args[1], func(ctx context.Context, r *publish.Repository) (report, error) {
				if p.dryRun {
					preview, err := r.Preview(ctx, p.Options)
					return func(w io.Writer) error { return p.showPreview(w, preview) }, err
				}
				result, err := r.Publish(ctx, p.Options)
				return func(w io.Writer) error { return p.showResult(w, result) }, err
			})
			if errors.Is(err, publish.ErrHugePieces) {
				return usageError{err}
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&p.Name, "as", "", "the release's `NAME`, of letters, digits, '.', '_' and '-'")
	// These two choose what the command does, and gain no speed. See journal/repository.md.
	f.BoolVar(&p.dryRun, "dry-run", false, "write nothing, and name each added, changed and removed file, with what the fleet would read")
	f.BoolVar(&p.NoSwitch, "no-switch", false, "add the release, but do not point the fleet at it")
	// Off by default, as for 'mete seal': what lies outside DIR may be private. It gains no speed. See journal/manifest.md.
	f.BoolVar(&p.CopyUnsafeLinks, "copy-unsafe-links", false, "publish what a link leads to, and not the link, if it is absolute or leaves DIR")
	// Finds damage in the repository, and gains no speed. Off, since it reads the whole folder and pays to read a whole release back.
	// Give it when nodes find that a release does not match its seal. See journal/repository.md.
	f.BoolVar(&p.Rehash, "rehash", false, "read every file, read back the repository's copy of each, and upload again whatever is damaged")
	f.StringSliceVar(&p.allow, "allow", nil, "publish although a guard of this `KIND` refuses. unmounted: a disk that held files of the last release is not mounted. private: users who cannot read all of DIR can read the repository's folder")
	p.cut.register(f)
	p.repositoryFlags.register(f)
	return cmd
}

func (p *publishFlags) check(cmd *cobra.Command, dir, rawURL string) (err error) {
	if p.Allow, err = doubt.Parse(p.allow); err != nil {
		return usageError{err}
	} else if p.Name == "" {
		return usagef("--as NAME is needed")
	} else if err := repo.CheckName(p.Name); err != nil {
		return usagef("--as: %w", err)
	} else if strings.Contains(dir, "://") {
		return usagef("DIR must be a folder on this machine, and comes before URL")
	} else if path, ok := source.LocalPath(rawURL); ok && overlap(dir, path) {
		return usagef("the repository %s overlaps %s; put it elsewhere", path, dir)
	}
	if p.Dir, p.PieceSize = dir, p.cut.pieceSize; cmd.Flags().Changed("peers") {
		p.Peers = p.cut.peers
	}
	if cmd.Flags().Changed("chunk-size") {
		p.ChunkSize = p.cut.chunkSize
	}
	p.OwnMemoryLimit = os.Getenv("GOMEMLIMIT") != ""
	return p.cut.check()
}

// A publishedLine is the last line of publish --json.
type publishedLine struct {
	releaseLine
	Uploaded int64  `json:"uploaded"`
	DryRun   bool   `json:"dryRun,omitempty"`
	Reads    *int64 `json:"reads,omitempty"`
}

func (p *publishFlags) showResult(w io.Writer, r publish.Result) error {
	if p.json {
		return printJSON(w, publishedLine{releaseLine: lineOf(r.Release, r.Current), Uploaded: r.Uploaded})
	}
	next := "It is the current release."
	if !r.Current {
		next = fmt.Sprintf("To point the fleet at it, run 'mete release URL %s'.", p.Name)
	}
	_, err := fmt.Fprintf(w, "Published %s, which has %s, by uploading %s.\nIts digest is %s.\n%s\n", p.Name, contents(r.Release), size(r.Uploaded), r.Release.Digest, next)
	return err
}

func contents(r repo.Release) string {
	if r.Files == 1 {
		return size(r.Bytes) + " in 1 file"
	}
	return fmt.Sprintf("%s in %s files", size(r.Bytes), humanize.Comma(int64(r.Files)))
}

func (p *publishFlags) showPreview(w io.Writer, v publish.Preview) (err error) {
	counts := map[string]int{}
	for _, c := range v.Changes {
		if counts[c.Kind]++; p.json {
			err = cmp.Or(err, printJSON(w, c))
		} else {
			fmt.Fprintf(w, "%-7s  %8s, %8s to read  %s\n", c.Kind, size(c.Bytes), size(c.Reads), oneLine(c.Path))
		}
	}
	if p.json {
		return cmp.Or(err, printJSON(w, publishedLine{lineOf(v.Release, v.Current), v.Uploaded, true, &v.Reads}))
	}
	against := "There is no current release"
	if v.Against != "" {
		against = "Compared with " + v.Against
	}
	_, err = fmt.Fprintf(w, "%s: %d added, %d changed, %d removed.\n%s has %s. Publishing it would upload up to %s, and the fleet would read about %s of data from the vault.\nNothing was written.\n",
		against, counts["added"], counts["changed"], counts["removed"], p.Name, contents(v.Release), size(v.Uploaded), size(v.Reads))
	return err
}

// oneLine is escaped for a name, which must not seem to be two.
func oneLine(name string) string { return strings.ReplaceAll(escaped(name), "\n", `\n`) }
