// Package status shows a fleet at work, without being part of the work.
//
// Each peer has a Reporter, which does nothing until a member of the fleet dials
// the peer's own port and asks. A Watcher asks everyone, and sums up the Reports
// as a View, which is shown as text, as a web page and as Prometheus metrics.
//
// A Report is only its author's word, and the author may lie. So a View takes the
// job from the majority, names who makes each accusation, and decides nothing.
package status

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/lend"
	"mete/internal/mesh"
	"mete/internal/protocol"
	"mete/internal/source/backend"
)

// A Job is what all peers of one sync say alike.
type Job struct {
	ID     string  `json:"id"`
	Shape  string  `json:"shape"` // see job.Job.ShapeTag
	Roster string  `json:"roster"`
	Rule   string  `json:"rule"`
	Bytes  int64   `json:"bytes"`
	Chunks int64   `json:"chunks"`
	Share  float64 `json:"share"` // chunks
	Faulty int     `json:"faulty"`
	Liars  int     `json:"liars"`
	// Byzantine says that nodes may lie: Liars of the members, and any number of the followers.
	Byzantine bool `json:"byzantine,omitempty"`
	// MayLie is job.Job.MayLie.
	MayLie int `json:"may_lie,omitempty"`
}

// mayLie is how many members' word on the fleet counts for nothing.
func (j *Job) mayLie() int { return max(j.Liars, j.MayLie) }

// A Report is what a peer says of itself and of the others.
type Report struct {
	Version     string  `json:"version"`
	Protocol    string  `json:"protocol,omitempty"` // job.Version
	Dataset     string  `json:"dataset,omitempty"`
	DataVersion string  `json:"data_version,omitempty"` // dataset.Tag of the job's files
	Cost        Cost    `json:"cost"`                   // of this sync, since the process began
	Succeeded   int64   `json:"last_success,omitempty"` // Unix time
	Behind      string  `json:"behind,omitempty"`       // why an agent that is done may not show the latest version
	Job         Job     `json:"job"`
	Seconds     float64 `json:"seconds"`       // since this run of the job began
	Resumed     int64   `json:"resumed_bytes"` // held at that time
	Held        int64   `json:"held_bytes"`
	Reused      int64   `json:"reused_bytes"` // found on its own machine
	Moved       int64   `json:"moved_bytes"`  // taken from peers
	Reads       int64   `json:"reads"`
	Credit      int64   `json:"credit"`
	Links       int     `json:"links"`
	Done        bool    `json:"done"`
	Digest      string  `json:"digest,omitempty"` // of its copy, once it is done
	Waiting     string  `json:"waiting,omitempty"`
	Suspects    peerSet `json:"suspects,omitempty"`
	Convicted   peerSet `json:"convicted,omitempty"`

	Seats     int  `json:"seats,omitempty"`     // --members, where there is no roster
	Get       bool `json:"get,omitempty"`       // it copies one version, and watches for no other
	Agent     bool `json:"agent,omitempty"`     // it stays, and can check the vault
	Unnamed   bool `json:"unnamed,omitempty"`   // it is an agent, and Dataset is only the end of its URL
	Ambiguous bool `json:"ambiguous,omitempty"` // the question named none of its several datasets

	// Checked is the number of the last request for a check of the vault that an agent has carried out; see AcceptCheck.
	Checked int64 `json:"checked,omitempty"`
	// Mirror is the same for agents that look for a new version in the same places.
	Mirror string `json:"mirror,omitempty"`

	Follower bool     `json:"follower,omitempty"` // it takes no part in the reads
	Place    string   `json:"place,omitempty"`    // of a node that is not on the roster
	Met      []string `json:"met,omitempty"`      // the addresses of some followers
	MetInAll int      `json:"met_in_all,omitempty"`
	Token    string   `json:"token,omitempty"` // as in mesh.Run
	Roll     string   `json:"roll,omitempty"`  // mesh.Host.RollVersion

	// These may come with no Job, from an agent that has yet to begin one.
	Failed    string  `json:"failed,omitempty"`             // why its last sync failed
	Postponed string  `json:"postponed,omitempty"`          // why an agent could not sync a new version now
	SinceLook float64 `json:"seconds_since_look,omitempty"` // since an agent last checked the vault without trouble
	Shown     Shown   `json:"shown,omitzero"`

	Release Release `json:"release,omitzero"` // that Job is of
	// Under a seal, these name its table and the node's choice of files. The second is empty for all the files.
	Table     string `json:"table,omitempty"`
	Selection string `json:"selection,omitempty"`
}

// Shown describes the version that an agent's link current leads to.
type Shown struct {
	Release string    `json:"release,omitempty"` // its name in the repository, or the name of its folder
	Time    time.Time `json:"time,omitzero"`
	Digest  string    `json:"digest,omitempty"`
	// These say why that is not the latest version, if so.
	Pinned   string `json:"pinned,omitempty"`   // current was moved by hand
	Rejected string `json:"rejected,omitempty"` // the agent's own test of the latest version has failed

	HookFailed string `json:"hook_failed,omitempty"` // how the hook has failed in this version
}

func (s Shown) printable() Shown {
	return Shown{printable(s.Release, maxText), printableTime(s.Time), printable(s.Digest, maxDigest), printable(s.Pinned, maxText), printable(s.Rejected, maxText), printable(s.HookFailed, maxText)}
}

// Bounds on what a Report may make its reader hold.
const (
	maxReport = 32 << 10 // two peerSets of the largest fleet fit
	maxWord   = 64       // characters
	maxDigest = 80
	maxText   = 400
	maxNumber = 1 << 52 // exact in a browser, too
)

var errNoJob = errors.New("it has no job to report on")

var errGarbled = errors.New("its answer makes no sense; it may run another version of mete, or lie")

// readReport takes nothing on trust: whatever it returns is safe to show and to compute with.
func readReport(from io.Reader) (*Report, error) {
	text, err := io.ReadAll(io.LimitReader(from, maxReport+1))
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, errNoJob
	}
	r := new(Report)
	if len(text) > maxReport || json.Unmarshal(text, r) != nil {
		return nil, errGarbled
	}
	j := &r.Job
	for _, n := range []float64{float64(j.Bytes), float64(j.Chunks), j.Share, float64(j.Faulty), float64(j.Liars), float64(r.Seats),
		r.Seconds, r.SinceLook, float64(r.Resumed), float64(r.Held), float64(r.Reused), float64(r.Moved), float64(r.Reads), float64(r.Credit), float64(r.Links),
		float64(r.Cost.Bytes), float64(r.Cost.Chunks), float64(r.Cost.Requests), float64(r.Cost.Moved), float64(r.Succeeded), float64(r.Release.Move)} {
		if n < 0 || n > maxNumber {
			return nil, errGarbled
		}
	}
	r.Held = min(r.Held, j.Bytes)
	for _, word := range []*string{&r.Version, &r.Protocol, &r.Dataset, &r.DataVersion, &r.Mirror, &r.Token, &r.Roll, &r.Table, &r.Selection, &j.ID, &j.Shape, &j.Roster, &j.Rule} {
		*word = printable(*word, maxWord)
	}
	r.Waiting, r.Digest = printable(r.Waiting, maxText), printable(r.Digest, maxDigest)
	r.Failed, r.Postponed = printable(r.Failed, maxText), printable(r.Postponed, maxText)
	r.Behind, r.Place, r.Shown = printable(r.Behind, maxText), printable(r.Place, maxText), r.Shown.printable()
	r.Release = r.Release.printable()
	r.Met = slices.DeleteFunc(r.Met[:min(len(r.Met), maxMet)], func(address string) bool { return fleet.CheckAddress(address) != nil })
	return r, nil
}

// foreign reports whether the peer speaks another protocol. Then nothing else in its Report is sure to mean what it does here.
func (r *Report) foreign() bool { return r.Protocol != job.Version }

func (r *Report) hasJob() bool { return r != nil && r.Job.ID != "" && !r.foreign() }

// printable shortens text, and takes out whatever could steer a terminal.
func printable(text string, limit int) string {
	return strings.Map(func(c rune) rune {
		limit--
		if limit < 0 {
			return -1
		}
		if !unicode.IsPrint(c) {
			return '?'
		}
		return c
	}, text)
}

// printableTime returns a time in UTC, so that two can be compared, or zero if JSON could not hold it.
func printableTime(t time.Time) time.Time {
	if t = t.UTC(); t.Year() < 1 || t.Year() > 9999 {
		return time.Time{}
	}
	return t
}

// part is the fraction of the dataset that the peer holds.
func (r *Report) part() float64 {
	if r.Done {
		return 1
	}
	return float64(r.Held) / float64(max(r.Job.Bytes, 1))
}

// A peerSet has a bit for each place in the roster, so nobody can be named twice.
type peerSet []byte

func newPeerSet(peers []int) (s peerSet) {
	for _, p := range peers {
		for len(s) <= p/8 {
			s = append(s, 0)
		}
		s[p/8] |= 1 << (p % 8)
	}
	return s
}

// each visits the members below limit.
func (s peerSet) each(limit int, visit func(peer int)) {
	for p := range min(8*len(s), limit) {
		if s[p/8]&(1<<(p%8)) != 0 {
			visit(p)
		}
	}
}

// A Reporter speaks for one peer, through any number of jobs.
type Reporter struct {
	Version string           // of the build
	Dataset string           // a short name, which is no secret
	Traffic *backend.Traffic // may be nil
	Host    *mesh.Host       // whose followers Answer names; may be nil

	mu     sync.Mutex
	poll   func() protocol.Status // nil until the first job
	began  time.Time
	report Report
	made   time.Time

	mirror             string
	shown              Shown
	release            Release // of the next job
	failure, postponed string
	waiting            string    // why the next job cannot begin
	looked             time.Time // zero except in an agent
	succeeded          int64     // Unix time
	bills              bills
}

// reportLife is how long a Report is reused, so that no flood of questions keeps the peer from its work.
const reportLife = 200 * time.Millisecond

// Follow makes j the job that is reported on. It stays so, even after it ends, until the next Follow.
func (r *Reporter) Follow(j *job.Job, poll func() protocol.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bills.movedEarlier, r.bills.last = r.spent().Moved, nil
	r.poll, r.began, r.made, r.failure, r.waiting = poll, time.Now(), time.Time{}, "", ""
	r.report = Report{DataVersion: dataset.Tag(j.Files), Resumed: poll().HeldBytes, Job: Job{
		ID: short(j.FleetID()), Shape: j.ShapeTag(), Roster: short(j.Roster), Rule: string(j.Rule), Bytes: j.Layout.Bytes(), Chunks: j.Layout.Chunks(),
		Share: j.Share(), Faulty: j.Faulty, Liars: j.Liars, MayLie: j.MayLie(), Byzantine: j.Declaration.Byzantine,
	}}
	if r.report.Release = r.release; j.Seats {
		r.report.Seats = j.Peers
	}
	if j.Rule == job.Seal {
		if r.report.Table = short(lend.TableOf(j)); len(j.Selection) > 0 {
			r.report.Selection = short(sha256.Sum256(j.Selection))
		}
	}
}

// SetRelease says which release the job of the next Follow is of.
func (r *Reporter) SetRelease(release Release) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release = release.printable()
}

// SetDigest gives the digest of the copy that the job being followed has made.
func (r *Reporter) SetDigest(digest string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Digest, r.made = digest, time.Time{}
}

// SetPlace says where a node that is not on the roster stands, in the job being followed.
func (r *Reporter) SetPlace(place string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Place = place
}

// SetMirror says where an agent looks for a new version. Only a short hash of that is reported.
func (r *Reporter) SetMirror(places ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mirror = short(sha256.Sum256([]byte(strings.Join(places, "\n"))))
}

// SetFollower says whether the node takes no part in the reads of the job being followed.
func (r *Reporter) SetFollower(follower bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Follower = follower
}

// SetFailure says why a sync has failed. The next Follow clears it.
func (r *Reporter) SetFailure(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = reason
}

// SetShown says what an agent's current leads to. It stands until the next SetShown. A pinned or rejected agent also counts as failed.
func (r *Reporter) SetShown(shown Shown) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shown = shown.printable()
}

// SetWaiting says why an agent cannot begin its next job. Until the next Follow it is postponed, and has no job.
func (r *Reporter) SetWaiting(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting, r.failure = reason, ""
}

// Looked records that an agent has checked the vault. trouble is why it could not sync a new version, if so.
func (r *Reporter) Looked(trouble string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.postponed = trouble; trouble == "" || r.looked.IsZero() {
		r.looked = time.Now()
	}
}

// SinceLook returns how long ago an agent last checked the vault without trouble, or 0 before its first check.
func (r *Reporter) SinceLook() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.looked.IsZero() {
		return 0
	}
	return time.Since(r.looked)
}

// current reports false while there is nothing to say.
func (r *Reporter) current() (Report, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.poll != nil && time.Since(r.made) > reportLife {
		s, to := r.poll(), &r.report
		to.Held, to.Reads, to.Credit, to.Links, to.Done, to.Waiting = s.HeldBytes, s.Reads, s.Credit, s.Links, s.Complete, printable(cmp.Or(s.Vault, s.Waiting), maxText)
		to.Reused, to.Moved, to.Failed, to.Cost = s.ReusedBytes, s.MovedBytes, s.Failed, r.cost()
		to.Suspects, to.Convicted = newPeerSet(s.Suspects), newPeerSet(s.Convicted)
		to.Seconds, r.made = time.Since(r.began).Seconds(), time.Now()
	}
	now := r.report
	if r.waiting != "" { // its last job has ended
		now = Report{Cost: now.Cost}
	}
	// A long reason would push the whole Report past what its reader takes.
	now.Version, now.Failed, now.Postponed = r.Version, printable(cmp.Or(r.failure, now.Failed, r.shown.Rejected, r.shown.Pinned, r.shown.HookFailed), maxText), printable(cmp.Or(r.waiting, r.postponed), maxText)
	now.Protocol, now.Dataset, now.Succeeded, now.Mirror = job.Version, printable(r.Dataset, maxWord), r.succeeded, r.mirror
	if now.Shown = r.shown; now.Failed != "" {
		now.Done, now.Waiting = false, ""
	}
	if !r.looked.IsZero() {
		now.SinceLook = time.Since(r.looked).Seconds()
	}
	return now, r.poll != nil || now.Failed != "" || now.Postponed != ""
}

// Answer writes a Report to a member of the fleet. It is the mesh.Service for mesh.StatusProtocol.
func (r *Reporter) Answer(_ context.Context, _ mesh.Remote, conn net.Conn) {
	if report, ok := r.current(); ok {
		if report.Get = true; r.Host != nil {
			report.nameFollowers(r.Host)
		}
		json.NewEncoder(conn).Encode(report) // an asker that has gone needs no answer
	}
}

func (r *Report) nameFollowers(host *mesh.Host) {
	r.Met, r.MetInAll = host.Followers(maxMet)
	r.Token, r.Roll = host.Token(), host.RollVersion()
}

// ServeAgent is Answer for an agent's Host. checked and behind give the Report's fields of those names.
func (r *Reporter) ServeAgent(host *mesh.Host, checked func() int64, behind func() string) {
	host.Handle(mesh.StatusProtocol, func(_ context.Context, from mesh.Remote, conn net.Conn) {
		// These come first, or they might vouch for a later job than the one reported.
		check := checked()
		why := behind()
		report, ok := r.current()
		if !ok { // it says what its first job waits for
			report.Postponed = why
		}
		report.Behind = cmp.Or(behind(), why) // and again, for a job that was begun and done meanwhile
		report.Agent, report.Unnamed, report.Ambiguous = true, host.Name() == "", from.Route == mesh.Ambiguous
		report.Checked = check
		report.nameFollowers(host)
		json.NewEncoder(conn).Encode(report) // an asker that has gone needs no answer
	})
}
