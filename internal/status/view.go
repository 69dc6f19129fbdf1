package status

import (
	"cmp"
	"time"

	"mete/internal/fleet"
	"mete/internal/place"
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

func (v *View) onJob(w *peerRecord) bool { return w.report.hasJob() && w.report.Job == *v.Job }

// Answered reports whether any peer has answered, with a job or without.
func (v *View) Answered() bool {
	return v.Job != nil || v.States[Failed]+v.States[Postponed]+v.States[Pinned]+v.States[Rejected]+v.States[Astray] > 0
}

// present reports whether a peer's progress says anything about the fleet's.
func (p *Peer) present() bool { return p.Counted && p.State != Silent && p.State != Failed }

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
