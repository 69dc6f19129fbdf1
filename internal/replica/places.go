package replica

import (
	"cmp"
	"hash/maphash"
	"path"
	"slices"
	"sync"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/legacy"
	"mete/internal/state"
)

// This file finds where saved bytes may lie, and which facts may be about each of a job's files. It believes nothing: a wrong lead costs only a read of the disk.

// A place is a folder that may hold saved files under their names.
type place struct {
	*Replica // which may be a stand-in
	linkable bool
	intact   func() intact.Record
	loose    map[string][]depot.Loose // by name
	record   func() *placeRecord      // which is read when it is first needed, as the newest copy mostly has all that a job wants
}

// A placeRecord is what a published copy's record says of a job's files.
type placeRecord struct {
	// listed has the files whose very bytes the copy has. moved has the names of those that it calls otherwise.
	listed, otherMode bitset.Set
	moved             map[int]string
	alike             bitset.Set // see depot.Legacy
}

// placesOf returns them, the newest first. With finished, they begin with the copy at out itself.
func placesOf(out string, own, others []*Replica, finished bool) (places []*place) {
	add := func(r *Replica, linkable bool) {
		for _, r := range r.withRepairs() {
			places = append(places, &place{Replica: r.standIn(), linkable: linkable, intact: sync.OnceValue(func() intact.Record { return intact.Load(r.out) })})
		}
	}
	if finished {
		add(&Replica{out: out, root: out, phase: published}, true)
	}
	// An output's own files are all about to go, and are shared only with copies that might be linked to.
	linkable := len(others) == 0 || slices.ContainsFunc(others, func(r *Replica) bool { return r.Linkable })
	for _, r := range own {
		add(r.standIn(), linkable)
	}
	for _, r := range others {
		add(r.standIn(), r.Linkable)
	}
	return places
}

// finishedCopies returns the folders of the other finished copies on this disk.
func finishedCopies(out string, places []*place, finished bool) (folders []string) {
	for _, p := range places {
		if p.Published() && !(finished && p.root == out) {
			folders = append(folders, p.root)
		}
	}
	return folders
}

// alikeFiles returns depot.Legacy.Alike, for the places that have been surveyed. Only a job whose roots can collide needs it.
func alikeFiles(j *job.Job, places []*place) map[string]bitset.Set {
	alike := map[string]bitset.Set{}
	for _, p := range places {
		if _, seen := alike[p.root]; j.Rule == job.Crash && p.record != nil && p.record().alike != nil && !seen {
			alike[p.root] = p.record().alike
		}
	}
	return alike
}

// knowledge is what the logs say about the files that a job lacks.
type knowledge struct {
	judge        *facts.Judge
	logs         []factLog // the oldest first, and the job's own last
	own, foreign *facts.Index
	census       *facts.Census      // of the job's own base
	renamed      map[string][]int32 // by each other name that a file has facts under
	stale        bitset.Set         // the files of which Judge.Stale holds
	// rest has, encoded, the facts that may lead to bytes under another name or in another place. It is given up if those are many.
	rest      []restFacts
	restBytes int
}

func (k *knowledge) close() {
	k.own.Close()
	k.foreign.Close()
}

// A factLog is the base of a log of facts, or the rest of one.
type factLog struct {
	state.Folder
	base      uint64 // see facts.BaseID
	own, last bool   // the job has it, and the copy that the job follows has it
}

// add lists a log, unless it is known. Several versions may have one base.
func (k *knowledge) add(folder state.Folder, own, last bool) {
	logs := []factLog{{folder, 0, own, last}}
	if base := facts.BaseID(folder); base != 0 {
		logs = append([]factLog{{folder, base, own, last}}, logs...)
	}
	for _, log := range logs {
		if at := slices.IndexFunc(k.logs, func(other factLog) bool { return other.base == log.base && (log.base != 0 || other.Out == log.Out) }); at >= 0 {
			k.logs[at].own, k.logs[at].last = k.logs[at].own || own, k.logs[at].last || last
		} else {
			k.logs = append(k.logs, log)
		}
	}
}

// each calls visit with the facts in all the logs, a file's at a time, and with the index that they belong in.
func (k *knowledge) each(visit func(factLog, *facts.Index, []facts.Fact)) error {
	for _, log := range k.logs {
		visitAll := func(record []facts.Fact) {
			for some := range facts.ByFile(record) {
				visit(log, k.indexOf(log), some)
			}
		}
		var err error
		if log.base != 0 && log.own && k.census == nil {
			k.census, err = k.judge.ScanBase(log.Folder, func(some []facts.Fact) { visit(log, k.own, some) })
		} else if log.base != 0 {
			err = facts.ScanBase(log.Folder, visitAll)
		} else {
			_, err = facts.ScanTail(log.Folder, visitAll)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type restFacts struct {
	log     factLog
	encoded []byte
}

const mostRestBytes = 4 << 20

// keepRest follows the first reading of some facts.
func (k *knowledge) keepRest(log factLog, some []facts.Fact) {
	if k.restBytes > mostRestBytes {
		k.rest = nil
		return
	} else if len(k.rest) == 0 || k.rest[len(k.rest)-1].log != log {
		k.rest = append(k.rest, restFacts{log: log})
	}
	r := &k.rest[len(k.rest)-1]
	had := len(r.encoded)
	r.encoded = facts.Encode(r.encoded, some)
	k.restBytes += len(r.encoded) - had
}

// eachOfRest is each, but may leave out the facts that learn has not kept.
func (k *knowledge) eachOfRest(visit func(factLog, *facts.Index, []facts.Fact)) error {
	if k.restBytes > mostRestBytes {
		return k.each(visit)
	}
	for _, r := range k.rest {
		for some := range facts.ByFile(facts.Decode(r.encoded)) {
			visit(r.log, k.indexOf(r.log), some)
		}
	}
	return nil
}

func (k *knowledge) indexOf(log factLog) *facts.Index {
	if log.own {
		return k.own
	}
	return k.foreign
}

// learn reads the logs of the job and of all its places.
func (h *importer) learn() error {
	j := h.job
	k := &knowledge{own: facts.NewIndexOf(j), foreign: facts.NewIndexOf(j), renamed: map[string][]int32{}, stale: bitset.New(j.Files.Len())}
	h.known = k
	own, last := state.At(disk.OS, h.out), ""
	if h.store != nil {
		last = h.store.LastCopy()
	}
	for _, p := range slices.Backward(h.places) {
		if err := legacy.Convert(p.output()); err != nil {
			return err
		}
		for _, out := range []string{p.output(), p.out} {
			if out != h.out {
				k.add(state.At(disk.OS, out), false, out == last)
			}
		}
	}
	k.add(own, true, h.out == last)
	if err := h.takeRetractions(); err != nil {
		return err
	}
	if at := slices.IndexFunc(k.logs, func(log factLog) bool { return log.last && log.base != 0 }); at >= 0 && facts.BaseID(own) == 0 {
		if err := h.log.TakeBase(k.logs[at].Folder); err != nil {
			return err
		}
		k.logs[at].own = true
	}
	names, accounted := dataset.NewIndex(j.Files), bitset.New(j.Files.Len())
	find := names.Finder()
	type sample struct {
		file    int
		version string
		why     facts.Evidence
	}
	var sampled sample
	err := k.each(func(log factLog, index *facts.Index, some []facts.Fact) {
		file, ok := find(some[0].File.Name)
		lacks := ok && h.lacksFile(file)
		// A small file that has stayed, and that no hash leads to, is found by its own root; see index.
		if !lacks || !j.Layout.Packed(file) || !some[0].Why.Final || some[0].File.Checksum.Known() || !k.judge.Same(file, some[0]) || j.Rule == job.Seal && !facts.IsRoot(j, file, some[0]) {
			k.keepRest(log, some)
		}
		if !lacks {
			return
		} else if log.last {
			h.noteLast(file, some)
		}
		if some[0].File.Size != j.Files.Size(file) {
			return
		}
		if h.bearsOn(file, some) {
			index.Add(file, some)
		} else if sample := (sample{file, some[0].File.Version, *some[0].Why}); sample != sampled { // one fact shows that there was such a version
			index.Add(file, some[:1])
			sampled = sample
		}
		if k.judge.Stale(file, some[0]) {
			k.stale.Add(file)
		}
		// A file that was finished as it is needs no search under other names. A restated read was finished under another name.
		if k.stale.Has(file) || k.judge.Same(file, some[0]) && some[0].Why.Final && !some[0].Why.Guessed {
			accounted.Add(file)
		}
	})
	if err != nil {
		return err
	}
	if err := h.findRenamed(names, accounted); err != nil {
		return err
	}
	for _, p := range h.places {
		if err := h.survey(p, names); err != nil {
			return err
		}
	}
	return nil
}

// bearsOn reports whether any of some facts about one version may be of use for a file. Each kept copy may have a version's worth that are not.
func (h *importer) bearsOn(file int, some []facts.Fact) bool {
	isRoot := facts.IsRoot(h.job, file, some[0]) // which is all that tells such facts apart
	other := max(slices.IndexFunc(some, func(f facts.Fact) bool { return facts.IsRoot(h.job, file, f) != isRoot }), 0)
	return h.known.judge.Related(file, some[0]) || h.known.judge.Related(file, some[other]) || h.mayRestate(file, some[0])
}

// takeRetractions gives the judge those of every log. They follow the facts into the job's own.
func (h *importer) takeRetractions() error {
	type value struct {
		facts.Retraction
		file dataset.File
	}
	var all []facts.Retraction
	seen := map[value]bool{}
	for _, log := range slices.Backward(h.known.logs) {
		if log.base != 0 {
			continue
		}
		summary, err := facts.ScanTail(log.Folder, nil)
		if err != nil {
			return err
		}
		for _, r := range summary.Retractions {
			v := value{Retraction: r}
			if r.File != nil {
				v.File, v.file = nil, *r.File
			}
			if seen[v] {
				continue
			} else if seen[v], all = true, append(all, r); h.log != nil && !log.own {
				h.log.Retract(r)
			}
		}
		if h.common.At = max(h.common.At, summary.Clock); h.log != nil {
			h.log.Advance(summary.Clock)
		}
	}
	h.known.judge = facts.NewJudge(h.job, h.policy.Terms(), all)
	return nil
}

// A clue may identify a file as one that had another name.
type clue struct {
	size          int64
	sum           dataset.Checksum
	version, base string
}

var clueSeed = maphash.MakeSeed()

func (c clue) hash() uint64 { return maphash.Comparable(clueSeed, c) }

// clues returns a file's. A hash is proof. The rest are guesses for a seal to check, which finds only whole pieces by their hashes.
func clues(f *dataset.File, guess, bySize bool) (list []uint64) {
	if facts.Proves(f.Checksum) {
		list = append(list, clue{size: f.Size, sum: f.Checksum}.hash())
	}
	if guess {
		list = append(list, clue{size: f.Size, version: f.Version}.hash(), clue{size: f.Size, base: path.Base(f.Name)}.hash())
	}
	if guess && bySize {
		list = append(list, clue{size: f.Size}.hash())
	}
	return list
}

// mostNames bounds the old names that one clue leads to, and the files that one guess is tried on.
const mostNames = 4

// findRenamed files the facts that may be about a lacking file under another name.
func (h *importer) findRenamed(names dataset.Index, accounted bitset.Set) error {
	type lead struct {
		clue uint64
		file int32
	}
	j, k := h.job, h.known
	sealed, direct := len(j.SealPages) > 0, h.policy.SealEntries != nil
	var leads []lead
	for file := range j.Files.Len() {
		if f := j.Files.Ref(file); !accounted.Has(file) && !f.Seal && h.lacksFile(file) {
			for _, c := range clues(f, sealed, true) {
				leads = append(leads, lead{c, int32(file)})
			}
		}
	}
	if len(leads) == 0 {
		return nil
	}
	slices.SortFunc(leads, func(a, b lead) int { return cmp.Compare(a.clue, b.clue) })
	followed := map[uint64][]string{}
	return k.eachOfRest(func(_ factLog, index *facts.Index, some []facts.Fact) {
		was := some[0].File
		namesake, stays := names.Find(was.Name)
		// Under the direct rule no index finds the pieces of a file that has taken another's name.
		guess := sealed && (!stays || direct && !k.judge.Same(namesake, some[0]))
		for n, c := range clues(was, guess, !some[0].Why.Final || direct) {
			first, _ := slices.BinarySearchFunc(leads, c, func(l lead, c uint64) int { return cmp.Compare(l.clue, c) })
			proof := n == 0 && facts.Proves(was.Checksum)
			if first == len(leads) || leads[first].clue != c || !proof && first+mostNames < len(leads) && leads[first+mostNames].clue == c {
				continue
			} else if known := slices.Contains(followed[c], was.Name); !known && len(followed[c]) == mostNames {
				continue
			} else if !known {
				followed[c] = append(followed[c], was.Name)
			}
			for ; first < len(leads) && leads[first].clue == c; first++ {
				if file := leads[first].file; j.Files.At(int(file)).Name != was.Name {
					index.Add(int(file), some)
					if files := k.renamed[was.Name]; len(files) == 0 || len(files) < mostNames && !slices.Contains(files, file) {
						k.renamed[was.Name] = append(files, file)
					}
				}
			}
			return
		}
	})
}

// noteStale goes by an unfinished job's list, which shows a hash under an older version though nothing of that file may have been saved.
func (h *importer) noteStale(earlier *job.Job, names dataset.Index) {
	find, none := names.Finder(), new(facts.Evidence)
	for n := range earlier.Files.Len() {
		was := earlier.Files.Ref(n)
		if !was.Checksum.Known() {
			continue
		} else if file, ok := find(was.Name); ok && was.Version != h.job.Files.At(file).Version && h.known.judge.Stale(file, facts.Fact{File: was, Why: none}) {
			h.known.stale.Add(file)
		}
	}
}

// survey finds what lies at a place.
func (h *importer) survey(p *place, names dataset.Index) error {
	p.record, p.loose = sync.OnceValue(func() *placeRecord { return h.readRecord(p, names) }), map[string][]depot.Loose{}
	if p.Published() {
		if h.follows(p) {
			p.record() // for listLast
		}
		return nil
	}
	r, err := p.open()
	if r == nil {
		return err
	}
	h.noteStale(r.Job, names)
	loose, err := depot.LooseBytes(r.Job, r.out)
	for file, runs := range loose {
		if f := r.Job.Files.At(file); !f.Seal {
			p.loose[f.Name] = runs
		}
	}
	return err
}

// follows reports whether a place is the copy that the job's own is to follow.
func (h *importer) follows(p *place) bool { return h.store != nil && p.root == h.store.LastCopy() }

func (h *importer) readRecord(at *place, names dataset.Index) *placeRecord {
	j, isLast := h.job, h.follows(at)
	p := &placeRecord{listed: bitset.New(j.Files.Len()), otherMode: bitset.New(j.Files.Len()), moved: map[int]string{}}
	if !at.Published() {
		return p
	}
	outline, err := depot.ReadOutline(at.out)
	if err != nil { // its files are read, then
		return p
	}
	var mu sync.Mutex
	p.alike = bitset.New(j.Files.Len())
	list := func(file int, was *dataset.File) {
		is := j.Files.Ref(file)
		renamed := j.Rule == job.Seal && was.Name != is.Name && was.Size == is.Size && was.Version == is.Version // a guess, which the seal will judge
		if renamed || was.Name == is.Name && was.Same(*is) || facts.Proves(is.Checksum) && was.Checksum == is.Checksum {
			if was.Name != is.Name && !p.listed.Has(file) {
				p.moved[file] = string([]byte(was.Name))
			} else if was.Name == is.Name {
				delete(p.moved, file)
				p.alike.Put(file, was.Same(*is) && was.Checksum == is.Checksum)
			}
			p.listed.Add(file)
		}
		if was.Mode != is.Mode {
			p.otherMode.Add(file)
		}
	}
	outline.EachRun(func(run []dataset.File) {
		find := names.Finder()
		mu.Lock()
		defer mu.Unlock()
		for n := range run {
			was := &run[n]
			for _, file := range h.known.renamed[was.Name] {
				list(int(file), was)
			}
			if file, ok := find(was.Name); ok {
				if list(file, was); isLast {
					h.listLast(file, *was)
				}
			}
		}
	})
	return p
}
