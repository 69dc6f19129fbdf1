package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/place"
)

// A State is the one word that best describes a peer.
type State string

// The states, of which a peer is in the first that fits.
const (
	Convicted State = "convicted" // by more peers than may lie, so by an honest one
	Unasked   State = "unasked"   // its first answer is still awaited
	Differs   State = "differs"   // it is done, with another digest than most
	Left      State = "left"      // a get that was done, and no longer answers
	Silent    State = "silent"
	Failed    State = "failed"    // its last sync failed, and it says why
	Pinned    State = "pinned"    // an agent whose current was moved by hand
	Rejected  State = "rejected"  // an agent that has the latest version, and whose own test of it has failed
	Postponed State = "postponed" // an agent that is not syncing, and could not sync a new version now
	Astray    State = "astray"    // it works on another job than most
	Behind    State = "behind"    // its job is done, but it may not show the latest version, and says why
	Done      State = "done"
	Waiting   State = "waiting" // it cannot go on, and says why
	Slow      State = "slow"
	Working   State = "working"
)

// states is in the order in which they are shown: good news first.
var states = []State{Done, Left, Working, Behind, Slow, Waiting, Postponed, Pinned, Astray, Silent, Rejected, Failed, Differs, Convicted, Unasked}

const (
	slowLag       = 0.15 // a slow peer is this part of the dataset behind the median
	namedAccusers = 3
	never         = 1e7 // seconds; a longer estimate is not worth showing
)

// A View is the fleet at one moment. Its figures leave out the convicted, and peers on other jobs.
type View struct {
	// Release is what most of the agents on Job are syncing or showing, if they follow a repository.
	Release Release `json:"release,omitzero"`
	// Since is the Unix time at which that was published, or else at which the median agent switched to Job's data. Age is in seconds. Both are 0 if that is unknown.
	Since int64     `json:"since,omitempty"`
	Age   int64     `json:"age_seconds,omitempty"`
	Nodes Standings `json:"nodes"`
	// Job is what most peers say they work on, or nil if none has answered.
	Job *Job `json:"job"`
	// Agreed says that more than half of the roster describe Job alike. Otherwise
	// its figures may be a liars' invention, and nobody is shown as convicted.
	Agreed bool `json:"agreed"`
	// Doubt says why the View as a whole cannot be relied on, if so.
	Doubt string `json:"doubt,omitempty"`
	// Digest is the one that more than half of the peers that are done report, if they are more than may lie.
	Digest string `json:"digest,omitempty"`
	// Dataset and DataVersion are what most of the peers on Job say. Protocol is this program's.
	Dataset     string `json:"dataset,omitempty"`
	DataVersion string `json:"data_version,omitempty"`
	Protocol    string `json:"protocol,omitempty"`
	// OtherProtocols counts the peers that speak another.
	OtherProtocols int `json:"peers_on_other_protocols"`
	// Cost sums what the peers have spent on Job since they last started.
	Cost Cost `json:"cost"`
	// FollowersCost is the same for the followers, where they may lie. They then have no part in Cost, Succeeded, Reads.Total, Reused or Moved.
	FollowersCost Cost `json:"followers_cost,omitzero"`
	// Succeeded is the oldest of the Unix times at which the peers that have answered last finished a sync. It is 0 if one never has.
	Succeeded int64 `json:"last_success"`
	Group
	Regions []Group `json:"regions"`
	Zones   []Group `json:"zones"` // named REGION/ZONE, or REGION for the peers that have no zone
	// Followers is how many of Size take no part in the reads. Only those that have answered, or that a member has heard from, are known.
	Followers int   `json:"followers"`
	Reads     Reads `json:"reads"`
	// The bytes that the median peer found on its own machine, and took from other peers.
	Reused int64 `json:"reused_bytes"`
	Moved  int64 `json:"moved_bytes"`
	// The time until the median peer and the last are done, among those that are done or moving. Zero if that has passed, or is unknown.
	TypicalLeft float64 `json:"typical_seconds_left"`
	LastLeft    float64 `json:"last_seconds_left"`
	Peers       []Peer  `json:"peers"` // the roster's, and then the others

	voters           int    // the first so many Peers decide the job and the digest: the roster's, or all if there is none
	seats            int    // as in Report
	table, selection string // of Job, as in Report
	latestMove       int64  // see findLatestMove
}

// A Group sums up a zone, a region, or the whole fleet.
type Group struct {
	Name   string        `json:"name,omitempty"`
	Size   int           `json:"size"`
	States map[State]int `json:"states"`
	Part   float64       `json:"part"` // of the dataset, on average over the peers that are present or done
	// Slowest names the peer that holds least, of those that are present and not done.
	Slowest     string  `json:"slowest,omitempty"`
	SlowestPart float64 `json:"slowest_part,omitempty"`

	present int
}

// Reads are in chunks, as the peers count them. Only the vault's meter is beyond doubt.
type Reads struct {
	Total  int64 `json:"total"`
	Median int64 `json:"median"` // among members, as is Credit
	Most   int64 `json:"most"`
	// Credit is what the median peer may read on hints alone. Beyond it, only its own progress permits more.
	Credit int64 `json:"credit"`
	// MostCredits is the most that any peer has read, in multiples of its own credit. A follower has none, and is held to Credit.
	MostCredits float64 `json:"most_credits"`
	// Direct is what the same peers would read for the whole job, without mete.
	Direct float64 `json:"direct"`
}

// A Peer is one node, with its latest report and what others say of it.
type Peer struct {
	Name     string    `json:"name"`
	Region   string    `json:"region"`
	Zone     string    `json:"zone,omitempty"`
	Follower bool      `json:"follower,omitempty"`
	Address  string    `json:"address,omitempty"` // if it is not on the roster
	State    State     `json:"state"`
	Standing Standing  `json:"standing"`
	Note     string    `json:"note,omitempty"`
	Version  string    `json:"version,omitempty"`
	Protocol string    `json:"protocol,omitempty"`
	Release  string    `json:"release,omitempty"` // what an agent's current leads to
	Shown    time.Time `json:"release_time,omitzero"`
	Behind   bool      `json:"behind,omitempty"` // it is done, but may not show the latest version; see Note
	Digest   string    `json:"digest,omitempty"`
	Counted  bool      `json:"counted"` // in the View's figures
	Part     float64   `json:"part"`
	Rate     float64   `json:"bytes_per_second"`
	Left     float64   `json:"seconds_left"` // zero if unknown
	Reads    int64     `json:"reads"`
	Links    int       `json:"links"`

	SuspectedBy int      `json:"suspected_by"`
	AccusedBy   int      `json:"accused_by"`
	Accusers    []string `json:"accusers,omitempty"` // the first few

	mirror  string // as in Report, if it answers and watches for new versions
	answers bool   // it has answered its last question
	vouches bool   // it has trouble of its own, but has checked its mirror and found the fleet's version there
	agrees  bool   // it is convicted, but reports that it is done with the fleet's digest
	get     bool   // as in Report
	agent   bool   // likewise
	apart   bool   // see View.apart
	rejects bool   // its rejection is of the fleet's job, and it knows of no newer version
}

func newView(roster *fleet.Roster, records []peerRecord) *View {
	v := &View{Peers: make([]Peer, len(records)), voters: cmp.Or(len(roster.Peers), len(records))}
	v.States = map[State]int{}
	for i, p := range roster.Peers {
		v.Peers[i] = Peer{Name: p.Name, Region: p.Region, Zone: p.Zone}
	}
	v.placeFollowers(roster, records)
	if v.chooseJob(records[:v.voters], len(roster.Peers) == 0); v.Job == nil { // the members may all have left
		v.chooseJob(records, true)
		v.Agreed = false
	}
	v.chooseRelease(records)
	v.findLatestMove(records)
	for i := range records {
		if v.onJob(&records[i]) && len(roster.Peers) == 0 {
			v.seats = max(v.seats, records[i].report.Seats)
		}
	}
	switch {
	case v.Job == nil, v.seats > 0:
	case v.Job.Roster == short(roster.ID()):
		v.countAccusations(records[:len(roster.Peers)])
	default: // it numbers the members differently, so its accusations cannot be read either
		v.Doubt = "the peers' job is under another roster than this command's, so members may be missing here; give both the same fleet.json"
	}
	for i := range records {
		v.describe(&v.Peers[i], &records[i])
	}
	v.compareDigests()
	for i, p := range v.Peers {
		v.Peers[i].agrees = p.agrees && p.Digest == v.Digest
	}
	v.findSlow()
	for i := range v.Peers {
		v.Peers[i].Standing = v.Peers[i].standing()
	}
	v.sumUp(records)
	v.name(records)
	v.findAge()
	return v
}

// chooseJob takes the job from the peers that answer now. If none does, it uses the last reports of the rest.
// Among followers, those that keep a part or stay on one release have a say only if there are no others.
func (v *View) chooseJob(records []peerRecord, followers bool) {
	hasOwnJob := func(w peerRecord) bool {
		return w.report.hasJob() && (w.report.Selection != "" || w.report.Release.fixed())
	}
	if followers && slices.ContainsFunc(records, func(w peerRecord) bool { return w.report.hasJob() && w.err == nil && !hasOwnJob(w) }) {
		records = slices.DeleteFunc(slices.Clone(records), hasOwnJob)
	}
	answering, all := map[Job]int{}, map[Job]int{}
	for _, w := range records {
		if !w.report.hasJob() {
			continue
		}
		j := &w.report.Job
		all[*j]++
		if w.err == nil {
			answering[*j]++
		}
		if v.Job == nil || cmp.Or(answering[*j]-answering[*v.Job], all[*j]-all[*v.Job]) > 0 {
			v.Job = j
		}
	}
	v.Agreed = v.Job != nil && all[*v.Job] > len(records)/2
}

func (v *View) onJob(w *peerRecord) bool { return w.report.hasJob() && w.report.Job == *v.Job }

// Answered reports whether any peer has answered, with a job or without.
func (v *View) Answered() bool {
	return v.Job != nil || v.States[Failed]+v.States[Postponed]+v.States[Pinned]+v.States[Rejected]+v.States[Astray] > 0
}

// followersMayLie is taken to be so unless most members say otherwise.
func (v *View) followersMayLie() bool { return !v.Agreed || v.Job.Byzantine }

func (v *View) convicted(p *Peer) bool { return v.Agreed && p.AccusedBy > v.Job.mayLie() }

// countAccusations counts who accuses whom, and then again without the accusations that convicted peers made.
func (v *View) countAccusations(records []peerRecord) {
	for i := range records {
		if w := &records[i]; v.onJob(w) {
			w.report.Convicted.each(len(records), func(accused int) { v.Peers[accused].AccusedBy++ })
		}
	}
	for i := range v.Peers {
		p := &v.Peers[i]
		if v.convicted(p) {
			p.State = Convicted
		}
		p.AccusedBy = 0
	}
	for i := range records {
		w := &records[i]
		if !v.onJob(w) || v.Peers[i].State == Convicted {
			continue
		}
		w.report.Convicted.each(len(records), func(accused int) {
			p := &v.Peers[accused]
			p.AccusedBy++
			if len(p.Accusers) < namedAccusers {
				p.Accusers = append(p.Accusers, v.Peers[i].Name)
			}
		})
		if w.err == nil && !w.report.Done { // suspicion goes stale, unlike a conviction
			w.report.Suspects.each(len(records), func(suspect int) { v.Peers[suspect].SuspectedBy++ })
		}
	}
}

func (v *View) describe(p *Peer, w *peerRecord) {
	r := w.report
	if r != nil {
		p.Version, p.Protocol = r.Version, r.Protocol
		p.Release, p.Shown = r.Shown.Release, r.Shown.Time
		p.agent, p.get, p.answers = r.Agent, r.Get, w.err == nil
	}
	if v.onJob(w) {
		p.Counted, p.Part, p.Reads, p.Links = p.State != Convicted, r.part(), r.Reads, r.Links
		if r.Done {
			p.Digest, p.Note = r.Digest, v.whyBehind(w)
		}
	} else if p.apart = v.apart(p, w); p.apart {
		p.Part, p.Reads, p.Links = r.part(), r.Reads, r.Links
		if r.Done {
			p.Digest, p.Note = cmp.Or(r.Release.Digest, r.Digest), v.whyBehind(w)
		}
	}
	p.Behind = p.Note != ""
	fits := v.onJob(w) || p.apart
	if p.answers && p.agent && !r.Release.fixed() {
		p.mirror, p.vouches = r.Mirror, r.Failed != "" && r.Postponed == "" && fits && !v.onOtherMove(r) && !w.unchecked
	}
	switch {
	case p.State == Convicted: // as an honest peer can be, for one damaged read
		p.agrees = p.Digest != "" && (w.err == nil || !r.Agent) && r.Failed == "" && r.Postponed == "" && !v.onOtherMove(r)
	case r == nil && w.err == nil:
		p.State = Unasked
	case w.err != nil && fits && r.Done && !r.Agent:
		p.State = Left
	case w.err != nil:
		p.State, p.Note = Silent, printable(w.err.Error(), maxText)
	case r.foreign():
		p.State, p.Note = Astray, fmt.Sprintf("its protocol is %s, not %s, so it cannot work with this release of mete", cmp.Or(r.Protocol, unknown), job.Version)
	case r.Shown.Rejected != "":
		p.State, p.Note = Rejected, r.Shown.Rejected
		p.rejects = fits && !v.onOtherMove(r) && !w.unchecked && (r.Behind == "" || r.Behind == HasRejected)
	case r.Shown.Pinned != "":
		p.State, p.Note = Pinned, r.Shown.Pinned
	case r.Failed != "":
		p.State, p.Note = Failed, r.Failed
	case r.Postponed != "" && (r.Done || !r.hasJob()):
		p.State, p.Note = Postponed, fmt.Sprintf("for %v: %s", duration(r.SinceLook), r.Postponed)
	case r.hasJob() && v.onOtherMove(r):
		p.State, p.Note = Astray, fmt.Sprintf("it is acting on another move of the pointer than most, which gives it %s", r.Release.Name)
	case !fits && r.hasJob() && r.Job.ID == v.Job.ID && r.Job.Shape != v.Job.Shape:
		p.State, p.Note = Astray, "it has the same bytes as most, but has found other folders, links or permissions in the vault"
	case !fits:
		p.State = Astray
		p.Note = fmt.Sprintf("it describes job %s (version %s of %s, rule %s, %d bytes, roster %s); its log says how it disagrees",
			r.Job.ID, cmp.Or(r.DataVersion, unknown), cmp.Or(r.Dataset, unknown), r.Job.Rule, r.Job.Bytes, r.Job.Roster)
	case p.Behind:
		p.State = Behind
	case r.Done:
		p.State = Done
	case r.Waiting != "":
		p.State, p.Note = Waiting, r.Waiting
	default:
		p.State, p.Rate = Working, w.rate()
		if left := float64(r.Job.Bytes-r.Held) / p.Rate; left < never {
			p.Left = left
		}
	}
}

// compareDigests flags the peers whose copy is not the majority's, or all if there is none.
// Liars may be the first to say done, so where there are any, it takes more members than they to name a digest or to flag a peer.
func (v *View) compareDigests() {
	votes, voters := map[string]int{}, 0
	electorate := v.Peers[:v.voters]
	if !slices.ContainsFunc(electorate, func(p Peer) bool { return p.Counted && p.Digest != "" }) && !v.Agreed {
		electorate = v.Peers
	}
	for _, p := range electorate {
		if p.Counted && p.Digest != "" {
			votes[p.Digest]++
			voters++
		}
	}
	for digest, n := range votes {
		if n > voters/2 {
			v.Digest = digest
		}
	}
	if voters > 0 && v.Job.Byzantine && (votes[v.Digest] <= min(v.Job.mayLie(), v.voters-1) || !v.Agreed) {
		if v.Digest = ""; len(votes) > 1 {
			v.Doubt = "the peers that are done report different digests, and too few are done to tell which is right"
		}
		return
	}
	for i := range v.Peers {
		if p := &v.Peers[i]; p.Counted && p.Digest != "" && p.Digest != v.Digest && voters > 0 {
			p.State = Differs
			p.Note = fmt.Sprintf("%d of the %d peers that are done report %s", votes[p.Digest], voters, p.Digest)
		}
	}
}

// present reports whether a peer's progress says anything about the fleet's.
func (p *Peer) present() bool { return p.Counted && p.State != Silent && p.State != Failed }

func (v *View) findSlow() {
	var parts []float64
	for _, p := range v.Peers {
		if p.present() {
			parts = append(parts, p.Part)
		}
	}
	typical, _ := medianAndMost(parts)
	for i := range v.Peers {
		if p := &v.Peers[i]; p.State == Working && p.Counted && p.Part < typical-slowLag {
			p.State, p.Note = Slow, fmt.Sprintf("the median peer holds %s", percent(typical))
		}
	}
}

func (v *View) sumUp(records []peerRecord) {
	regions, zones := groups{}, groups{}
	var reads, credits, reused, moved, succeeded []int64
	var left []float64
	for i, p := range v.Peers {
		regions.add(p.Region, &p)
		zones.add(p.zone(), &p)
		*v.Nodes.of(p.Standing)++
		if v.Group.add(&p); p.Follower {
			v.Followers++
		}
		if p.Left > 0 || p.Standing == current {
			left = append(left, p.Left)
		}
		if p.Counted {
			v.Reads.Direct += float64(v.Job.Chunks)
		}
		if i >= v.voters && v.followersMayLie() {
			if p.Counted || p.apart {
				v.FollowersCost = v.FollowersCost.plus(records[i].report.Cost)
			}
			continue
		}
		if r := records[i].report; r != nil && p.State != Convicted && (i < v.voters || r.Succeeded > 0) {
			succeeded = append(succeeded, r.Succeeded)
		}
		if p.Counted || p.apart {
			v.Cost = v.Cost.plus(records[i].report.Cost)
		}
		if p.Counted {
			if !p.Follower {
				reads, credits = append(reads, p.Reads), append(credits, records[i].report.Credit)
			}
			reused, moved = append(reused, records[i].report.Reused), append(moved, records[i].report.Moved)
			v.Reads.Total = min(v.Reads.Total+p.Reads, maxNumber)
		}
	}
	if v.seats > 0 { // a node that needs no data takes no member slot, as after a rollback
		v.Followers = min(v.Followers, max(v.Size-v.seats, 0))
	}
	v.Nodes.Down += v.unmet()
	v.Regions, v.Zones = regions.sorted(), zones.sorted()
	if len(succeeded) > 0 {
		v.Succeeded = slices.Min(succeeded)
	}
	v.Reads.Median, v.Reads.Most = medianAndMost(reads)
	v.Reads.Credit, _ = medianAndMost(credits)
	for i, p := range v.Peers {
		if !p.Counted && !p.apart || i >= v.voters && v.followersMayLie() {
			continue
		} else if credit := cmp.Or(records[i].report.Credit, v.Reads.Credit); credit > 0 {
			v.Reads.MostCredits = max(v.Reads.MostCredits, float64(p.Reads)/float64(credit))
		}
	}
	v.Reused, _ = medianAndMost(reused)
	v.Moved, _ = medianAndMost(moved)
	v.TypicalLeft, v.LastLeft = medianAndMost(left)
}

// absentMembers counts the members that do not answer. With no roster, any node that answers can take a member slot.
func (v *View) absentMembers() int {
	silent := 0
	for _, p := range v.Peers[:v.voters] {
		silent += int(oneIf(p.State == Silent))
	}
	if v.seats > 0 {
		return max(v.seats-(v.Size-silent), 0)
	}
	return silent
}

// stuck reports whether some node is at work while more members are absent than may fail. Its speed so far then predicts nothing.
func (v *View) stuck() bool {
	return v.Slowest != "" && v.Job != nil && v.absentMembers() > v.Job.Faulty
}

func (p *Peer) isMember() bool { return p.Address == "" }

func (p *Peer) zone() string { return place.Place{Region: p.Region, Zone: p.Zone}.String() }

type groups map[string]*Group

func (all groups) add(name string, p *Peer) {
	if all[name] == nil {
		all[name] = &Group{Name: name}
	}
	all[name].add(p)
}

func (all groups) sorted() []Group {
	list := []Group{} // which is not null in JSON
	for _, name := range slices.Sorted(maps.Keys(all)) {
		list = append(list, *all[name])
	}
	return list
}

func (g *Group) add(p *Peer) {
	if g.States == nil {
		g.States = map[State]int{}
	}
	g.Size++
	g.States[p.State]++
	if p.present() {
		g.present++
		g.Part += (p.Part - g.Part) / float64(g.present)
	}
	if busy := p.State == Working || p.State == Slow || p.State == Waiting; busy && (g.Slowest == "" || p.Part < g.SlowestPart) {
		g.Slowest, g.SlowestPart = p.Name, p.Part
	}
}

func medianAndMost[N int64 | float64](values []N) (median, most N) {
	if len(values) == 0 {
		return 0, 0
	}
	slices.Sort(values)
	return values[len(values)/2], values[len(values)-1]
}
