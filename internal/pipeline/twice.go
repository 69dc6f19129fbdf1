package pipeline

import (
	"bytes"
	"fmt"
	"slices"

	"mete/internal/checksum"
	"mete/internal/resolve"
	"mete/internal/source"
)

// readAgainIfUnguarded returns a piece's bytes, after readAgain if no sum will check them in time. An ETag that is presumed
// to be an MD5 may be none, as under SSE-KMS. Unless the piece itself bears it out, the vault is asked.
func (v *Vault) readAgainIfUnguarded(r *pieceRead) ([]byte, error) {
	j := v.job
	file := j.Layout.Piece(r.Piece).File
	if j.Unguarded(file) {
		return v.readAgain(r)
	}
	sum := j.Files[file].Checksum
	if !sum.Presumed || sum.Parts != "" || len(j.SealPages) > 0 {
		return r.Data, nil
	}
	if match, _ := checksum.Matches(sum, bytes.NewReader(r.Data)); match {
		return r.Data, nil
	}
	none, asked := v.unsummed.Load(file)
	if !asked {
		err := source.Retry(r.request.wanted, v.retrying, func() (err error) {
			sum, err = source.Confirm(r.request.wanted, v.cfg.Source, j.Files[file])
			return err
		})
		if err != nil {
			return nil, err
		}
		none = !sum.Known()
		v.unsummed.Store(file, none)
	}
	if none.(bool) {
		return v.readAgain(r)
	}
	return r.Data, nil
}

// readAgain returns a piece of which each chunk has been read alike twice, for where
// nothing else would show damage on the way. Chunks that an earlier job settled, or an earlier run read alike, are not read.
func (v *Vault) readAgain(r *pieceRead) ([]byte, error) {
	j := v.job
	at, settled := j.Layout.Piece(r.Piece), v.depot.Salvaged(r.Piece)
	data := slices.Clone(r.Data)
	read := func(from, to int, arrived func(int)) error {
		return v.reader.ReadWhile(r.request.ctx, r.request.wanted, j.Files[at.File], at.Offset+int64(from), data[from:to], arrived)
	}
	alike := 0
	for from, to := 0, 0; from < at.Size; from = to + j.ChunkSize {
		for to = from; to < at.Size && !bytes.Equal(settled[to], data[to:min(to+j.ChunkSize, at.Size)]); {
			to += j.ChunkSize
		}
		err := read(from, min(to, at.Size), func(n int) {
			if end := from + n; end > alike && bytes.Equal(data[alike:end], r.Data[alike:end]) {
				alike = end
				r.Alike(alike)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for from := 0; from < at.Size; from += j.ChunkSize {
		to := min(from+j.ChunkSize, at.Size)
		same := func(earlier []byte) bool { return bytes.Equal(earlier, data[from:to]) }
		for seen := [][]byte{r.Data[from:to]}; !slices.ContainsFunc(seen, same); {
			if seen = append(seen, slices.Clone(data[from:to])); len(seen) == resolve.MaxReadings {
				return nil, MismatchError{Err: fmt.Errorf("%d reads of byte %d of %q all differ; the way from the vault keeps damaging the data",
					resolve.MaxReadings, at.Offset+int64(from), j.Files[at.File].Name)}
			}
			v.cfg.Log.Warn("two reads of a chunk differ; reading it again", "file", j.Files[at.File].Name, "offset", at.Offset+int64(from))
			if err := read(from, to, nil); err != nil {
				return nil, err
			}
		}
	}
	return data, nil
}
