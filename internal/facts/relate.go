package facts

import (
	"iter"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
)

// This file says which of a job's files a fact is about, and whether it still stands.

// A relation says how a fact's file compares with one of the job's.
type relation int

const (
	unrelated relation = iota
	guessed            // only a seal or a hash could show that the two have the same bytes
	tied               // they have the same hash, and another name or version
	changed            // they have the same version, but the job's checksum is news
	same
)

// Related reports whether a fact can be of any use for a file.
func (j *Judge) Related(file int, f Fact) bool { return j.relate(file, f) != unrelated }

// Same reports whether a fact is about the version of a file that the job has.
func (j *Judge) Same(file int, f Fact) bool { return j.relate(file, f) >= changed }

// OnlyHashed reports whether a fact would be about the version that the job has, if more than a hash named its bytes.
func (j *Judge) OnlyHashed(file int, f Fact) bool {
	if !f.Why.Mirrored {
		return false
	}
	why := *f.Why
	why.Mirrored, f.Why = false, &why
	return j.relate(file, f) == same
}

func (j *Judge) relate(file int, f Fact) relation {
	was, is := *f.File, j.job.Files.At(file)
	had, want := was.Checksum, is.Checksum
	named := was.Name == is.Name
	switch {
	case was.Size != is.Size || f.Why.Mirrored && !want.Trusted() && j.seal == 0 || j.Rewritten(file, f):
		return unrelated
	case named && j.sameVersion(file, f):
		conflict := had.Algorithm() == want.Algorithm()
		if j.seal != 0 || !want.Known() || want.Presumed() || had == want || !conflict && !f.Why.Final {
			return same
		} else if conflict && !had.Trusted() || source.VersionIsMtime(is) { // then the checksum is all that shows a change
			return guessed
		}
		return changed
	// A file that keeps its name and its hash under a new version may have a stale hash, which only a read would show.
	case Proves(want) && had == want && (!named || madeBySeal(f) || Relabelled(was, is)):
		return tied
	case IsRoot(j.job, file, f) && j.Replaced(file, f): // the seal finds any bytes that have stayed by that root
		return unrelated
	case j.seal != 0 || named && madeBySeal(f) && Proves(want) && had.Algorithm() != want.Algorithm():
		return guessed
	case named && was.Object == "" && was.Version == is.Version && want.Known() && !want.Presumed(): // release d013375 named no objects
		return guessed
	}
	return unrelated
}

// Replaced reports whether a fact is about another version than a file of a sealed job has, where the two versions can be compared.
func (j *Judge) Replaced(file int, f Fact) bool {
	was, is := f.File, j.job.Files.Ref(file)
	bySeal := seal.NamedVersion(*is)
	return j.job.Rule == job.Seal && was.Version != is.Version && seal.NamedVersion(*was) == bySeal && (was.Object == is.Object || bySeal) && !Relabelled(*was, *is)
}

func (j *Judge) sameVersion(file int, f Fact) bool {
	is := j.job.Files.At(file)
	if !j.Mount.Covers(f.Why.Mount, f.Why.Listed) {
		return false
	} else if f.File.Object != is.Object && f.Why.Host == j.Host && job.OwnObject(f.File, f.Why.OwnTop) == job.OwnObject(&is, j.job.OwnTop) { // --canonical has only given it another name
		is.Object = f.File.Object
	}
	return f.File.Same(is)
}

// TiesToVersion reports whether a fact says that its bytes are those of a file's version, and not only that they have its hash.
// A trusted hash lets a job use the bytes of another host or time of writing. It may be stale, so it counts for nothing here.
func (j *Judge) TiesToVersion(file int, f Fact) bool {
	why := f.Why
	return f.Len > 0 && !why.Mirrored && !why.Guessed && !why.Unpinned && j.Same(file, f) && j.sameHost(file, f) && j.sameTime(file, f) && !j.void(f)
}

// sameTime reports whether a fact has the file's time of writing, as a job with no manifest would ask.
func (j *Judge) sameTime(file int, f Fact) bool {
	was, is := *f.File, j.job.Files.At(file)
	was.Object, is.Timed = is.Object, is.Written != 0
	return is.Written != dataset.MovedTime && was.Same(is)
}

// Stale reports whether a fact shows that a file has a new version and its old hash. Until the vault has been read,
// that hash proves nothing about bytes from any place.
func (j *Judge) Stale(file int, f Fact) bool {
	was, is := f.File, j.job.Files.Ref(file)
	lengthened := was.Version != is.Version && was.Version == dataset.WithoutSum(is.Version) // by an upgrade of 'mete vault'
	return was.Name == is.Name && was.Size == is.Size && !lengthened && !j.Related(file, f) && (was.Checksum.Known() && was.Checksum == is.Checksum || j.Rewritten(file, f))
}

// madeBySeal reports whether a fact's version comes from a seal that was made without the vault. It can be compared with no other.
func madeBySeal(f Fact) bool { return f.Why.Seal != 0 && f.File.Object == "" }

// Rewritten reports whether a fact's object has been written again under its ETag, in a job whose seal is the store's hashes of the parts. Those may then be stale too.
func (j *Judge) Rewritten(file int, f Fact) bool {
	return j.job.PartSize != 0 && j.job.Files.At(file).SameByETag(*f.File) && !j.job.Files.At(file).Same(*f.File)
}

// Relabelled reports whether a file has kept its size and its hash, and differs only as --ignore-etags or --canonical would make it.
func Relabelled(was, is dataset.File) bool {
	if was.Size != is.Size || !Proves(is.Checksum) || was.Checksum != is.Checksum {
		return false
	} else if was.Object == is.Object {
		return source.AnyVersion(is) || source.AnyVersion(was)
	}
	was.Object = is.Object
	return was.Same(is) && (source.VersionIsUnique(is) || source.VersionIsMtime(is)) && source.HasETag(is)
}

// AtEndpoint joins a bucket to its store, in a host's name.
const AtEndpoint = " at "

// hasHost reports whether the job may use a fact from the host that it names.
func (j *Judge) hasHost(file int, f Fact) bool {
	return j.sameHost(file, f) || j.seal != 0 || j.job.Files.Ref(file).Checksum.Trusted()
}

// sameHost reports whether a fact's version means the same at the job's host. Earlier releases recorded a bucket without its store, or no host at all.
func (j *Judge) sameHost(file int, f Fact) bool {
	host := f.Why.Host
	return host == j.Host || host == "" || j.Mirror || strings.HasPrefix(j.Host, host+AtEndpoint) || source.VersionIsUnique(j.job.Files.At(file))
}

// overlaps reports whether a retraction may be about any of a fact's bytes. It does not compare objects, which --canonical renames.
func (r Retraction) overlaps(f Fact) bool {
	if r.File == nil {
		return true
	}
	was := *f.File
	was.Object = r.File.Object
	relabelled := was.Size == r.File.Size && source.AnyVersion(was) != source.AnyVersion(*r.File) // by --ignore-etags
	return r.File.Name == was.Name && (r.File.Same(was) || relabelled) && (r.Len == 0 || r.Off < f.End() && f.Off < r.Off+r.Len)
}

// Unchallenged reports whether no retraction speaks against a fact. Only such a fact may be copied under another version, where no retraction would find it.
func (j *Judge) Unchallenged(f Fact) bool {
	for range j.failures(f, nil) {
		return false
	}
	return !j.void(f)
}

// void reports whether a fact has been taken back, so that it supports nothing.
func (j *Judge) void(f Fact) bool {
	why := f.Why
	for r := range j.around(&f, j.wide) {
		covered := why.At <= r.At && r.overlaps(f)
		switch r.Why {
		case Misread:
			covered = covered && (why.Kind == Read || why.Kind == Unopposed)
		case Forgotten:
			covered = covered && why.Partial
		case Refuted:
			covered = covered && (why.Job == r.Job || r.Job == 0 || !why.Final) && (why.Kind == Voted || why.Kind == Unopposed)
		case Contradicted: // the vault's word stands, but not in the very file, which may have changed since
			covered = !why.Final && why.Seal != 0 && (covered || why.Seal == r.Seal && (why.Kind == Sealed || r.overlaps(f)))
		case Outvoted, SumFailed, HashFailed: // see failures
			covered = false
		}
		if covered {
			return true
		}
	}
	return false
}

// failures yields the failed checksums that speak against a fact. A weak checksum does not if the operator has waived those.
func (j *Judge) failures(f Fact, more []Retraction) iter.Seq[Retraction] {
	return func(yield func(Retraction) bool) {
		for r := range j.around(&f, more) {
			failed := (r.Why == SumFailed || r.Why == HashFailed) && !f.Why.Final && r.overlaps(f)
			if failed && (r.File.Checksum.Trusted() || !j.SumsWaived) && !yield(*r) {
				return
			}
		}
	}
}

// Restated returns a read of another file or version as a fact about one of the job's. That is always true, as it
// claims only that the vault gave this peer those bytes. It counts once a seal or a hash has shown that the file has them.
func Restated(j *job.Job, file int, read Fact) Fact {
	why := *read.Why
	why.Unpinned, why.Guessed, why.Mirrored = true, true, false
	read.File, read.Why = Key(j.Files.At(file)), &why
	return read
}

// IsRestated reports whether a fact comes from Restated. Nothing then ties its checksum to its version, as the list may have been stale.
func IsRestated(f Fact) bool { return f.Why.Kind == Read && f.Why.Unpinned && f.Why.Guessed }

// Overruled reports whether a fact is only one read or one peer's word, where a job has finished with other bytes. others are facts that do not name its bytes.
func (j *Judge) Overruled(file int, f Fact, others []Fact) bool {
	return j.seal == 0 && !f.Why.Final && (f.Why.Kind == Read || f.Why.Kind == Told) && slices.ContainsFunc(others, func(other Fact) bool {
		return other.Why.Final && other.Why.Kind != Read && f.Off <= other.Off && other.End() <= f.End() &&
			j.relate(file, other) == same && (j.job.Rule == job.Direct && other.Why.Kind != Told && !j.void(other) ||
			j.weigh(file, other, j.gather(file, []Fact{other}), nil).Standing == Settled)
	})
}

// Overtaken returns a function that reports whether one of a file's facts may be about bytes that the vault has replaced under the same version.
//
// An unfinished job's seal shows that, if it has other bytes in some range than an earlier job had. A job with neither a seal nor a hash would
// blend the two, so it takes nothing of the earlier job's. If that had a seal too, nothing says which the vault has now, and it takes neither.
func (j *Judge) Overtaken(file int, facts []Fact) func(Fact) bool {
	type extent struct {
		off, len int64
		hasher   job.Hasher
	}
	var sealed map[extent][]Fact
	counts := func(f Fact) bool { return j.Same(file, f) && !j.void(f) }
	for _, f := range facts {
		if f.Why.Kind == Sealed && !f.Why.Final && j.seal == 0 && !Proves(j.job.Files.At(file).Checksum) && counts(f) {
			if sealed == nil {
				sealed = map[extent][]Fact{}
			}
			sealed[extent{f.Off, f.Len, f.Hasher}] = append(sealed[extent{f.Off, f.Len, f.Hasher}], f)
		}
	}
	var jobs, seals []ID
	for _, f := range facts {
		for _, later := range sealed[extent{f.Off, f.Len, f.Hasher}] {
			if later.Hash == f.Hash || later.Why.Seal == f.Why.Seal || !counts(f) {
				continue
			} else if !slices.Contains(jobs, f.Why.Job) {
				jobs = append(jobs, f.Why.Job)
			}
			if f.Why.Kind == Sealed && !slices.Contains(seals, later.Why.Seal) {
				seals = append(seals, later.Why.Seal)
			}
		}
	}
	summed := j.summedSince(file, facts)
	return func(f Fact) bool {
		return summed(f) || jobs != nil && (f.Why.Final || slices.Contains(jobs, f.Why.Job) || slices.Contains(seals, f.Why.Seal))
	}
}

// summedSince returns a function that reports whether a fact is a finished job's word for bytes that an unfinished job has since held to a hash.
// That job may have mended them. Its facts name the right bytes wherever those lie, so a job with no hash of its own goes by them alone.
func (j *Judge) summedSince(file int, facts []Fact) func(Fact) bool {
	var proved Runs
	for _, f := range facts {
		if f.Why.Kind == Summed && !f.Why.Final && Proves(f.File.Checksum) && j.Same(file, f) && !j.void(f) {
			proved.Add(f.Off, f.End())
		}
	}
	is := j.job.Files.At(file)
	replaced := Credulous(j.job) && j.seal == 0 && !Proves(is.Checksum) && is.Size > 0 && proved.Cover(0, is.Size)
	return func(f Fact) bool { return replaced && f.Why.Final && !Proves(f.File.Checksum) && f.Why.Kind != Sealed }
}
