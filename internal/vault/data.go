package vault

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/folder"
)

// Data is what a vault serves: one file, or a tree of them. Names are
// slash-separated, and a missing one gives fs.ErrNotExist.
type Data interface {
	// Single returns the name of the only file, or "" for a tree.
	Single() string
	// Open returns the present version of a file.
	Open(name string) (*Object, error)
	// Folder lists the part of a tree at "" or at a prefix such as "a/b/":
	// its files, links and subfolders, by full name.
	// top is that prefix or one above it, at which the reader's tree begins.
	Folder(top, prefix string) ([]dataset.File, error)
	// FolderMode returns the permissions of a folder that Folder has listed, or 0 if it has none.
	FolderMode(prefix string) (fs.FileMode, error)
}

// An Object is one version of one file.
type Object struct {
	dataset.File
	io.ReaderAt
	close func() error
}

// Close releases the object.
func (o *Object) Close() error {
	if o.close == nil {
		return nil
	}
	return o.close()
}

// Files lists d as a peer sees it: sorted, without a seal, and with the name ""
// for a single file.
func Files(d Data) ([]dataset.File, error) {
	if d.Single() != "" {
		o, err := d.Open(d.Single())
		if err != nil {
			return nil, err
		}
		return []dataset.File{{Size: o.Size, Version: o.Version}}, o.Close()
	}
	var all []dataset.File
	err := folder.Walk(func(prefix string) ([]dataset.File, error) { return d.Folder("", prefix) }, func(f dataset.File) error {
		all = append(all, f)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return dataset.Tree(slices.DeleteFunc(all, func(f dataset.File) bool { return f.Name == seal.TreeName }))
}

// Read returns the true bytes of one of Files(d), off the meter.
func Read(d Data, f dataset.File) (io.ReadCloser, error) {
	name := cmp.Or(f.Name, d.Single())
	o, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	if o.Version != f.Version {
		o.Close()
		return nil, folder.Changed(name)
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(o, 0, o.Size), o}, nil
}

// Sum returns the SHA-256 of one of Files(d).
func Sum(d Data, f dataset.File) (dataset.Hash, error) {
	r, err := Read(d, f)
	if err != nil {
		return dataset.Hash{}, err
	}
	defer r.Close()
	h := sha256.New()
	_, err = io.Copy(h, r)
	return dataset.Hash(h.Sum(nil)), err
}

// WriteSums writes the SHA-256 of each file in the format of sha256sum.
func WriteSums(w io.Writer, d Data) error {
	files, err := Files(d)
	if err != nil {
		return err
	}
	escaper := strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	for _, f := range files {
		if !f.Mode.IsRegular() {
			continue
		}
		sum, err := Sum(d, f)
		if err != nil {
			return err
		}
		name, mark := cmp.Or(f.Name, d.Single()), ""
		if escaped := escaper.Replace(name); escaped != name {
			name, mark = escaped, `\`
		}
		if _, err := fmt.Fprintf(w, "%s%x  %s\n", mark, sum, name); err != nil {
			return err
		}
	}
	return nil
}

// WriteSeal writes the seal of files, which are Files(d).
func WriteSeal(w io.Writer, d Data, files []dataset.File, chunkSize, pieceChunks int) error {
	subject := seal.Subject{Listed: files, ChunkSize: chunkSize, PieceChunks: pieceChunks}
	return seal.Write(w, subject, func(f dataset.File) (io.ReadCloser, error) { return Read(d, f) })
}

// sealName is the name under which d's seal is served.
func sealName(d Data) string {
	if d.Single() != "" {
		return d.Single() + seal.Suffix
	}
	return seal.TreeName
}
