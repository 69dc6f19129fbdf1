package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"mete/internal/dataset"
)

// A Scenario is one night: a fleet, what befalls it, and the limits it is held to.
// scenarios/README.md describes the fields for those who write them as JSON.
type Scenario struct {
	About string `json:"about"`
	Seed  uint64 `json:"seed"` // picks the data, the groups' members and the damage

	Peers   int  `json:"peers"`
	Members int  `json:"members"` // if not zero, only so many of the peers are on the roster, and the rest follow
	Regions int  `json:"regions"`
	Zones   int  `json:"zones"` // in each region
	Link    Link `json:"link"`
	// RoundTrips go to the pairs of regions 1-2, 1-3, 2-3, 1-4 and so on, repeating as needed.
	RoundTrips []Duration `json:"round_trips"`

	Vault   Vault       `json:"vault"`
	Declare Declaration `json:"declare"`
	Args    []string    `json:"args"` // more flags for every peer
	// Wiretap has every peer log the pieces that it is sent, to see who relays forgeries.
	Wiretap bool `json:"wiretap"`

	// Stagger spreads the peers' first starts over so long.
	Stagger Duration `json:"stagger"`

	Adversary Adversary `json:"adversary"`
	Groups    []Group   `json:"groups"`
	Timeline  []Step    `json:"timeline"`

	Deadline Duration `json:"deadline"`
	Limits   Limits   `json:"limits"`
}

// Adversary has two ways to keep a large attack within the relay's open files.
type Adversary struct {
	Victims int  `json:"victims"` // the liars call on only so many honest peers
	Direct  bool `json:"direct"`  // their calls go round the relay, and so are not slowed or counted
}

// A Link is a peer's rate in Mbit/s. Zero means no limit.
type Link struct {
	Down float64 `json:"down_mbit"`
	Up   float64 `json:"up_mbit"`
}

const bytesPerMbit = 1e6 / 8

// Vault describes the dataset and how it is served.
type Vault struct {
	Bytes     int64    `json:"bytes"`
	Files     int      `json:"files"` // if not zero, the bytes form a tree
	ChunkSize int      `json:"chunk_bytes"`
	Rate      float64  `json:"chunks_per_s"` // for each reader
	Latency   Duration `json:"latency"`
	Publishes string   `json:"publishes"` // "checksum", "seal" or nothing

	// Chances for each request.
	Refuse float64 `json:"refuse"`
	Cut    float64 `json:"cut"`
	Hang   float64 `json:"hang"`
}

// A Declaration is what the operator tells the peers to expect. Each field is a flag of `mete get`.
type Declaration struct {
	Faults string  `json:"faults"`
	Beta   float64 `json:"beta"`
	Liars  float64 `json:"liars"` // zero leaves the flag out
	Risk   float64 `json:"risk"`
}

// direct reports whether peers must refuse low-query mode.
func (d Declaration) direct() bool { return d.Faults == "byzantine" && d.Beta >= 0.5 }

// A Group is some peers, drawn at random from the followers if there are any. No peer is in two groups.
type Group struct {
	Name   string   `json:"name"`
	Count  int      `json:"count"`
	Region int      `json:"region"` // from 1; zero draws from all
	Absent bool     `json:"absent"` // not started, unless the timeline starts them
	Link   *Link    `json:"link"`
	Args   []string `json:"args"`

	// Any of these makes the group liars.
	Attacks    []string `json:"attacks"`      // the adversary plays them, from before the run until its end
	Tactics    []string `json:"tactics"`      // they are hostile followers, each in a process of its own
	ForgeOneIn int      `json:"forge_one_in"` // the vault hands them so many chunks with a bit flipped
	// Collude gives the same forgeries to every liar that has it.
	Collude bool `json:"collude"`
}

func (g *Group) attacks() bool { return len(g.Attacks) > 0 }

func (g *Group) lies() bool { return g.attacks() || g.Tactics != nil || g.ForgeOneIn > 0 }

// A Step is one entry of the timeline. Steps are taken in order, each once both of its conditions hold.
type Step struct {
	At Duration `json:"at"`
	// AfterSaved waits until the peers in Who have between them reported this fraction of their copies saved.
	AfterSaved float64  `json:"after_saved"`
	Do         string   `json:"do"`
	Who        []string `json:"who"` // groups, "rest", "all", or regions such as "region2"
	// Busiest, if not zero, narrows Who to that fraction of them: those whose links have so far carried most By some measure.
	Busiest float64 `json:"busiest"`
	By      string  `json:"by"` // "uploads" or "imports"
}

// Limits are a scenario's goals for cost. Zero sets none. The promises are checked regardless.
type Limits struct {
	Shares         float64  `json:"shares"`      // the worst honest peer's reads ...
	ExtraReads     float64  `json:"extra_reads"` // ... less this many chunks
	CopiesRead     float64  `json:"copies_read"` // all honest peers' reads
	OverFloor      float64  `json:"over_floor"`  // the slowest undisturbed peer's time ...
	Slack          Duration `json:"slack"`       // ... less this long
	BetweenRegions float64  `json:"copies_between_regions"`
	Received       float64  `json:"copies_received"`
	MemoryMiB      float64  `json:"memory_mib"`
	DiskCopies     float64  `json:"disk_copies"`   // the most that a peer's disk ever holds ...
	ExtraDiskMB    float64  `json:"extra_disk_mb"` // ... less this much
	Caught         int      `json:"liars_caught"`  // at least
}

// A Duration is written as in "1.5s".
type Duration time.Duration

func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf(`%q is not a duration such as "1.5s" or "70ms"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// ReadScenario parses and checks a scenario's JSON, and fills in its defaults.
func ReadScenario(r io.Reader) (*Scenario, error) {
	sc := &Scenario{
		Regions:  3,
		Vault:    Vault{ChunkSize: dataset.DefaultChunkSize},
		Declare:  Declaration{Faults: "crash", Beta: 0.3, Risk: 1e-9},
		Deadline: Duration(5 * time.Minute),
	}
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(sc); err != nil {
		return nil, err
	}
	return sc, sc.check()
}

func (sc *Scenario) check() error {
	v, d := sc.Vault, sc.Declare
	switch {
	case sc.Peers < 1 || sc.Regions < 1:
		return errors.New("peers and regions must be at least 1")
	case sc.Members < 0 || sc.Members > sc.Peers:
		return errors.New("members must be between 0 and peers")
	case v.Bytes < 1 || v.ChunkSize < 1 || v.Files < 0 || v.Rate < 0:
		return errors.New("the vault needs bytes and chunk_bytes of at least 1, and nothing negative")
	case !slices.Contains([]string{"", "checksum", "seal"}, v.Publishes):
		return fmt.Errorf(`the vault publishes "checksum", "seal" or nothing, not %q`, v.Publishes)
	case d.Faults != "crash" && d.Faults != "byzantine" || d.Beta < 0 || d.Beta >= 1:
		return errors.New(`declare needs faults of "crash" or "byzantine", and a beta from 0 to below 1`)
	case min(sc.Link.Down, sc.Link.Up) < 0:
		return errors.New("link rates cannot be negative")
	}
	taken := map[string]bool{"": true, "all": true, "rest": true}
	for region := 1; region <= sc.Regions; region++ {
		taken[regionName(region)] = true
	}
	for _, g := range sc.Groups {
		if taken[g.Name] {
			return fmt.Errorf("group %q needs a name of its own", g.Name)
		}
		if g.Count < 1 || g.ForgeOneIn < 0 || g.Link != nil && min(g.Link.Down, g.Link.Up) < 0 {
			return fmt.Errorf("group %q needs a count of at least 1, and nothing negative", g.Name)
		}
		if g.Tactics != nil && (sc.Members == 0 || len(g.Tactics) == 0) || g.attacks() && sc.Members > 0 {
			return fmt.Errorf("group %q cannot be played: tactics are for a scenario with members, and attacks for one without", g.Name)
		}
		taken[g.Name] = true
	}
	delete(taken, "")
	for i, step := range sc.Timeline {
		if err := step.check(taken); err != nil {
			return fmt.Errorf("step %d of the timeline: %w", i+1, err)
		}
	}
	_, err := sc.cast()
	return err
}

// Slow divides every rate by factor and stretches every time to match, for a small machine.
func (sc *Scenario) Slow(factor float64) {
	slowLink := func(l *Link) { l.Down, l.Up = l.Down/factor, l.Up/factor }
	stretch := func(d *Duration) { *d = Duration(float64(*d) * factor) }
	slowLink(&sc.Link)
	sc.Vault.Rate /= factor
	stretch(&sc.Deadline)
	stretch(&sc.Stagger)
	for _, g := range sc.Groups {
		if g.Link != nil {
			slowLink(g.Link)
		}
	}
	for i := range sc.Timeline {
		stretch(&sc.Timeline[i].At)
	}
}

// roundTrip is the time between regions a < b, counted from 1.
func (sc *Scenario) roundTrip(a, b int) time.Duration {
	if len(sc.RoundTrips) == 0 {
		return 0
	}
	pair := (b-1)*(b-2)/2 + a - 1
	return time.Duration(sc.RoundTrips[pair%len(sc.RoundTrips)])
}

func regionName(region int) string { return fmt.Sprint("region", region) }
