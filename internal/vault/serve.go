package vault

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"
)

// An entry is an item of a folder: nginx's fields, two that spare a reader a HEAD
// for each file, and three for modes, links and times.
type entry struct {
	Name    entryName `json:"name"`
	Type    string    `json:"type"`
	Size    int64     `json:"size"`
	ETag    string    `json:"etag,omitempty"`
	SHA256  string    `json:"sha256,omitempty"`
	Mode    string    `json:"mode,omitempty"` // octal
	Target  string    `json:"target,omitempty"`
	ModTime int64     `json:"mtime_ns,omitempty"`
	// Live marks a link that leads to something, or out of the vault, so that a reader does not take it for one whose disk is away.
	Live bool `json:"live,omitempty"`
}

// An entryName keeps any bytes that are not UTF-8, as in nginx's listings. Package json would replace them.
type entryName string

func (name entryName) MarshalJSON() ([]byte, error) {
	quoted := append(make([]byte, 0, len(name)+2), '"')
	for _, c := range []byte(name) {
		if c < ' ' || c == '"' || c == '\\' {
			quoted = fmt.Appendf(quoted, `\u%04x`, c)
		} else {
			quoted = append(quoted, c)
		}
	}
	return append(quoted, '"'), nil
}

// depthHeader says how far a folder is below the top of the reader's tree, which need not be the vault's.
const depthHeader = "Mete-Depth"

// modesOnlyHeader asks for a listing without versions, hashes or times. To learn those, the vault may have to open each file.
const modesOnlyHeader = "Mete-Modes-Only"

// modeHeader has a file's or a listed folder's own permissions, in octal. No listing of the reader's has an entry for its top folder.
const modeHeader = "Mete-Mode"

// folderModesHeader has those of the folders above a file, outermost first, for a reader that lists none.
const folderModesHeader = "Mete-Folder-Modes"

// mountHeader marks a listed folder that is a mount point, so that a reader can tell when its disk is away.
const mountHeader = "Mete-Mount"

// modTimeHeader has a file's time in Unix nanoseconds, where Last-Modified would have only seconds.
const modTimeHeader = "Mete-Mtime"

func (v *Vault) serveFolder(w http.ResponseWriter, r *http.Request, prefix string) error {
	depth := strings.Count(prefix, "/")
	if said, err := strconv.Atoi(r.Header.Get(depthHeader)); err == nil && said >= 0 {
		depth = min(depth, said)
	}
	steps := strings.SplitAfter(prefix, "/") // of which the last is empty
	list, modesOnly := v.config.Data.Folder, r.Header.Get(modesOnlyHeader) != ""
	if d, ok := v.config.Data.(disk); ok && modesOnly {
		list = d.unopened
	}
	files, err := list(strings.Join(steps[:len(steps)-1-depth], ""), prefix)
	if errors.Is(err, syscall.ELOOP) { // asking again would not help
		v.config.Log.Error("cannot serve", "path", r.URL.Path, "error", err)
		http.Error(w, "a loop of links; see the vault's log", http.StatusForbidden)
		return nil
	} else if err != nil {
		return err
	}
	if mode, err := v.config.Data.FolderMode(prefix); err != nil {
		return err
	} else if mode != 0 {
		w.Header().Set(modeHeader, fmt.Sprintf("%o", uint32(mode)))
	}
	if d, ok := v.config.Data.(interface{ IsMount(prefix string) bool }); ok && d.IsMount(prefix) {
		w.Header().Set(mountHeader, "1")
	}
	w.Header().Set("Vary", depthHeader+", "+modesOnlyHeader)
	if modesOnly {
		w.Header().Set("Cache-Control", "no-store")
	}
	entries := []entry{}
	for _, f := range files {
		e := entry{Name: entryName(path.Base(f.Name)), Type: "file", Size: f.Size, ETag: f.Version, Target: f.Link.String(), ModTime: f.ModTime}
		if f.Link.String() != "" {
			d, ok := v.config.Data.(interface{ MayBeAway(name string) bool })
			e.Type, e.Live = "link", ok && !d.MayBeAway(f.Name)
		} else if f.Mode.IsDir() {
			e.Type = "directory"
		}
		if f.Mode.Perm() != 0 {
			e.Mode = fmt.Sprintf("%o", uint32(f.Mode.Perm()))
		}
		if modesOnly {
			e.ETag, e.ModTime = "", 0
		} else if utf8.ValidString(f.Name) { // no other is served
			sum, err := v.listedDigest(f)
			if err != nil {
				return err
			}
			e.SHA256 = hex.EncodeToString(sum)
		}
		entries = append(entries, e)
	}
	writeJSON(w, entries)
	return nil
}

func (v *Vault) serveFile(w http.ResponseWriter, r *http.Request, reader, name string) error {
	want, held := r.Header.Get("If-Match"), r.Header.Get("If-None-Match")
	o, err := v.open(name, want, r.Method == http.MethodGet && held == "") // only a read of its bytes would expose a version that is out of date
	if err != nil {
		return err
	}
	defer o.Close()
	sum, err := v.digest(o.File)
	if err != nil {
		return err
	}
	h := w.Header()
	if want != "" && want != "*" && !strings.Contains(want, o.Version) {
		http.Error(w, "the file has changed", http.StatusPreconditionFailed)
		return nil
	}
	if strings.Contains(held, o.Version) {
		h.Set("ETag", o.Version)
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	from, to, status := int64(0), o.Size, http.StatusOK
	if ranges := r.Header.Get("Range"); ranges != "" {
		var ok bool
		if from, to, ok = parseRange(ranges, o.Size); !ok {
			h.Set("Content-Range", fmt.Sprintf("bytes */%d", o.Size))
			http.Error(w, "ask for one range that starts inside the file", http.StatusRequestedRangeNotSatisfiable)
			return nil
		}
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, o.Size))
		status = http.StatusPartialContent
	}
	if sum != nil {
		h.Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum)+":")
	}
	if o.ModTime != 0 {
		h.Set(modTimeHeader, strconv.FormatInt(o.ModTime, 10))
	}
	if o.Mode.Perm() != 0 {
		h.Set(modeHeader, fmt.Sprintf("%o", uint32(o.Mode.Perm())))
	}
	if r.Method == http.MethodHead && o.Mode.Perm() != 0 {
		h.Set(folderModesHeader, v.folderModes(name))
	}
	h.Set("ETag", o.Version)
	h.Set("Accept-Ranges", "bytes")
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Length", strconv.FormatInt(to-from, 10))
	w.WriteHeader(status)
	if r.Method == http.MethodGet && from < to {
		v.serveBody(r.Context(), w, reader, o, from, to)
	}
	return nil
}

func (v *Vault) folderModes(file string) string {
	var modes []string
	var prefix string
	for step := range strings.SplitAfterSeq(file, "/") {
		mode, err := v.config.Data.FolderMode(prefix)
		if err != nil {
			mode = 0o700 // the safe side
		}
		modes, prefix = append(modes, fmt.Sprintf("%o", uint32(mode))), prefix+step
	}
	return strings.Join(modes, " ")
}

// parseRange reads "bytes=a-b", "bytes=a-" or "bytes=-n". The end is exclusive.
func parseRange(header string, size int64) (from, to int64, ok bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	left, right, hasDash := strings.Cut(spec, "-")
	a, errA := strconv.ParseUint(left, 10, 63)
	b, errB := strconv.ParseUint(right, 10, 63)
	switch {
	case !isBytes || !hasDash:
	case errA == nil && errB == nil:
		from, to = int64(a), min(int64(b), size-1)+1
	case errA == nil && right == "":
		from, to = int64(a), size
	case errB == nil && left == "":
		from, to = max(size-int64(b), 0), size
	}
	return from, to, from < to
}

// serveBody sends a range, or as much of it as the faults allow.
func (v *Vault) serveBody(ctx context.Context, w http.ResponseWriter, reader string, o *Object, from, to int64) {
	hang := chance(v.config.Faults.Hang)
	stop := to
	if hang || chance(v.config.Faults.Cut) {
		stop = from + rand.Int64N(to-from)
	}
	if v.send(ctx, w, reader, o, from, stop) && stop == to {
		return
	}
	http.NewResponseController(w).Flush()
	if hang {
		<-ctx.Done()
	}
	panic(http.ErrAbortHandler) // net/http's way to drop a connection
}

// blockChunks is how many chunks are billed and sent at once: enough to be
// cheap, but no more than the throttle lets out in about 10 ms.
func (v *Vault) blockChunks() int {
	n := (128 << 10) / v.config.ChunkSize
	if v.config.Rate > 0 {
		n = int(min(float64(n), v.config.Rate/100))
	}
	return max(n, 1)
}

// send paces, bills and writes the bytes from..to, and reports whether all went out.
func (v *Vault) send(ctx context.Context, w http.ResponseWriter, reader string, o *Object, from, to int64) bool {
	buffer := v.blocks.Get().(*[]byte)
	defer v.blocks.Put(buffer)
	size := int64(v.config.ChunkSize)
	for from < to {
		first := from / size
		start := first * size
		end := min(to, start+int64(len(*buffer)))
		chunks := (end - start + size - 1) / size
		if v.config.Rate > 0 && v.throttle(reader).WaitN(ctx, int(chunks)) != nil || ctx.Err() != nil || v.outage.Load() {
			return false
		}
		block := (*buffer)[:min(chunks*size, o.Size-start)]
		if err := v.take(reader, o, first, block); err != nil {
			v.config.Log.Error("cannot serve", "file", o.Name, "error", err)
			return false
		}
		if _, err := w.Write(block[from-start : end-start]); err != nil {
			return false
		}
		http.NewResponseController(w).Flush() // what is billed must not wait in a buffer
		from = end
	}
	return true
}

// take fills block with whole chunks from first on, as this reader sees them, and bills them.
func (v *Vault) take(reader string, o *Object, first int64, block []byte) error {
	size := v.config.ChunkSize
	if n, err := o.ReadAt(block, first*int64(size)); n < len(block) {
		return err
	}
	if err := v.meter.charge(reader, o.Name, int64((len(block)+size-1)/size)); err != nil {
		return err
	}
	for chunk := first; len(block) > 0; chunk++ {
		n := min(size, len(block))
		if v.config.Forge != nil {
			v.config.Forge(reader, o.Name, chunk, block[:n:n])
		}
		if v.config.OnRead != nil {
			v.config.OnRead(reader, o.Name, chunk)
		}
		block = block[n:]
	}
	return nil
}
