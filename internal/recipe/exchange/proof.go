package exchange

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/recipe"
)

// A delta's receiver may have another base than its sender, and two versions of a piece can be made to have the same XXH3.
// So a wire.Check does not show that a delta has given the sender's bytes, and under the crash rule nor does the root.
// Each delta therefore ends with a proof, which is part of a cryptographic hash of those bytes.

const proofSize = 16

// hasWeakRoot reports whether other bytes can be made to have a piece's root.
func (x *Exchange) hasWeakRoot(piece int) bool {
	return x.job.HasherOf(x.job.Layout.Piece(piece).File).Kind == job.XXH3
}

func proofOfPart(part digest.Part) []byte {
	sum := sha256.Sum256(part)
	return sum[:proofSize]
}

// proofOf returns the proof of a piece that has this root. part may be nil. Of a pack, data needs only the files that have changed.
func (x *Exchange) proofOf(piece int, root dataset.Hash, part digest.Part, data []byte) []byte {
	switch at := x.job.Layout.Piece(piece); {
	case !x.hasWeakRoot(piece):
		return root[len(root)-proofSize:]
	case at.Pack:
		part = nil
		for _, e := range x.split(piece).changed {
			sum := digest.SumOf(e.Of(data))
			part = append(binary.BigEndian.AppendUint32(part, uint32(e.At)), sum[:]...)
		}
	case part == nil:
		part = digest.PartOf(x.job.Files.Size(at.File), at.Offset, data)
	}
	return proofOfPart(part)
}

// withProof completes a recipe for a piece, which may be nil. It returns nil if the result would gain nothing.
func (x *Exchange) withProof(made []byte, piece int, root dataset.Hash, data []byte) []byte {
	if !recipe.UsesBase(made) {
		return made
	} else if len(made)+proofSize >= len(data) {
		return nil
	}
	return append(made, x.proofOf(piece, root, nil, data)...)
}

// cutProof is the inverse of withProof. A delta that is too short has no proof, and so fails.
func cutProof(sent []byte) (made, proof []byte) {
	if at := len(sent) - proofSize; recipe.UsesBase(sent) && at > 0 {
		return sent[:at], sent[at:]
	}
	return sent, nil
}

// provedInPlace returns the root of what lies in a piece's place, if this node knows without a read that those bytes have a proof. The piece is no pack.
func (x *Exchange) provedInPlace(piece int, proof []byte) []dataset.Hash {
	roots := x.inPlace(piece)
	if roots == nil {
		return nil
	}
	var part digest.Part
	if x.hasWeakRoot(piece) {
		if part = x.remembered(piece); part == nil {
			return nil
		}
	}
	if !bytes.Equal(x.proofOf(piece, roots[0], part, nil), proof) {
		return nil
	}
	return roots
}
