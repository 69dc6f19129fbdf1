package job

import (
	"crypto/subtle"

	"mete/internal/dataset"
)

// A tree's shape is its folders, links and modes. No piece depends on the shape, so peers that have listed different
// shapes still work together, and each publishes its own. See journal/bugs/excluded-file-splits-gets.md.

// FleetID names the job between peers: in every greeting, signature and reader order. It covers the plain files
// and the fleet's terms, and leaves out the shape. So two peers of one job may number their Files differently.
func (j *Job) FleetID() dataset.Hash { return xor(j.ID, j.shape) }

// shapeOf returns what a job's ID adds to its FleetID. It is zero for files that have no shape.
func shapeOf(files dataset.List) dataset.Hash {
	if !files.ContainsFunc(func(f dataset.File) bool { return f.Mode != 0 }) {
		return dataset.Hash{}
	}
	return dataset.NewLineHash().Files(files, func(h *dataset.LineHash, f *dataset.File) {
		h.Quoted(f.Name).Mode(f.Mode).Quoted(f.Link.String()).End()
	}).Sum()
}

func xor(a, b dataset.Hash) (sum dataset.Hash) {
	subtle.XORBytes(sum[:], a[:], b[:])
	return sum
}

// plainFiles counts the files that are no folders or links.
func (j *Job) plainFiles() (count int) {
	for n := range j.Files.Len() {
		if j.Files.At(n).Mode.IsRegular() {
			count++
		}
	}
	return count
}
