package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"time"

	"mete/internal/resolve"

	"github.com/spf13/pflag"

	"mete/internal/background"
	"mete/internal/depot"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/place"
	"mete/internal/source"
)

// peerFlags are the flags of every command that makes this machine a peer.
type peerFlags struct {
	termFlags
	screenFlags
	sourceFlags
	admissionFlags
	follower         followerFlags
	out              string
	listen, proxy    string
	upload, download limitFlag
	patience         time.Duration
	nice             int
	maxReads         int64
	overdraft        overdraftFlags
	policy           depot.Policy
	rehash           bool
	regionalCopy     bool
	scrub            time.Duration

	member  *member // if not nil, it stands for --fleet and --key
	meter   resolve.Meter
	entered sync.Once // for what config does only the first time; an agent calls config at every look
}

func (p *peerFlags) register(f *pflag.FlagSet) {
	f.SortFlags = false
	p.admissionFlags.register(f, "the fleet's roster `file`, from 'mete fleet init' (default no roster)", "this node's key `file`")
	f.StringVar(&p.out, "out", "", "the `path` of the copy")
	// Frees the room of files that others put in a copy; how much was not measured. Off, since they may be the only copy of somebody's
	// work. Turn it on where all such files can be made again, as a hook's indexes can. See journal/output-folder.md.
	f.BoolVar(&p.policy.DeleteForeign, "delete-foreign", false, "when an old copy is removed, delete the files in it that mete did not make, instead of setting them aside")
	// Spares buying again what a run with no sum had saved, before a file failed a hash that you gave. Off, since that hash may have been right,
	// and the saved part damaged. Give it when a run asks for it, and you know the hash for a slip. See journal/bugs/older-damage-outlives-hash.md.
	f.BoolVar(&p.policy.HashWasWrong, "hash-was-wrong", false, "keep the saved part of a file that failed a hash which you no longer give; if that hash was right, the copy may be damaged")
	// Finds a crafted change that kept a file's stamp and, under the crash rule, its roots. Off, since the last pass finds rot anyway;
	// what it adds to that pass was not measured. Turn it on if you distrust who can write to the disk. See
	// journal/bugs/rotten-copy-called-done.md.
	f.BoolVar(&p.rehash, "rehash", false, "recompute the digests and checksums of unchanged files; every byte is read back and verified even without this flag")
	// Spares reading from the vault what a copy on this machine has. Off, since mete cannot know of such a copy. See journal/reusing-a-folder.md.
	f.StringArrayVar(&p.policy.Reuse, "reuse", nil, "take data from this `folder`, such as an rsync copy, wherever a seal or a hash proves it right; the folder is never changed; may be repeated")
	f.DurationVar(&p.scrub, "scrub", 7*24*time.Hour, "while serving, read the whole copy once in this time and repair any damage; 0 turns that off")
	p.termFlags.register(f)
	p.sourceFlags.register(f)
	f.DurationVar(&p.patience, "patience", 8*time.Second, "how long a peer may lag before other nodes take over its reads")
	// Caps the bill below the ceiling that 'mete plan' prints, and saves nothing on a quiet night. Off, since a peer that reaches it
	// waits, and may never finish. Set it where a late copy is better than a large bill. See journal/vault-client.md.
	f.Int64Var(&p.maxReads, "max-reads", 0, "wait instead of reading more than this many `chunks` for one version, counted across restarts; checks for a new version are not counted (default no limit)")
	p.overdraft.register(f)
	registerRegionalCopy(f, &p.regionalCopy)
	f.Var(&p.upload, "upload-limit", "the most bytes to send to peers each second, such as 50MB, or a timetable such as '08:00,10MB 19:00,off', in UTC unless a time zone follows")
	f.Var(&p.download, "download-limit", "the most bytes to take from peers and the vault together each second, or a timetable")
	f.IntVar(&p.nice, "nice", 10, "run at this `niceness`, up to 19, so that the machine's real work comes first; 0 leaves scheduling alone")
	f.StringVar(&p.listen, "listen", "", "the `address` at which to listen for peers (default all addresses, at the port in the roster or in --join, or else at any free port)")
	p.follower.register(f)
	f.IntVar(&p.members, "members", 0, "in a fleet with no roster, the `number` of nodes that share the reads; give every node the same number")
	f.StringVar(&p.proxy, "peer-proxy", "", "dial peers through this socks5:// `URL`")
	p.screenFlags.register(f)
}

func registerRegionalCopy(f *pflag.FlagSet, value *bool) {
	// Cut a night from 3.2 floors to 1.1 where two regions were joined at a fifth of one link. Off, since each such region pays for a whole copy.
	// Turn it on where the way between regions is thinner or dearer than the way to the vault. See journal/regional-copies.md.
	f.BoolVar(value, "regional-copy", false, "have this node's region read its own copy from the vault, instead of taking data from other regions; give it to every node of the region")
}

var errRegionalSeats = usagef("--regional-copy needs a roster that gives each member's region; with --members, give each region its own --secret")

// A member is a place in a fleet that comes from no file.
type member struct {
	roster    *fleet.Roster
	key       ed25519.PrivateKey
	transport mesh.Transport
}

// unfiled returns this peer's place in its fleet, or nil if --fleet and --key give that.
func (p *peerFlags) unfiled() *member {
	if p.member != nil || p.fleet != "" || p.offRoster() {
		return p.member
	}
	roster, key := fleet.Alone()
	return &member{roster, key, mesh.Offline{}}
}

func (p *peerFlags) check() error {
	switch {
	case p.out == "":
		return usagef("--out is needed")
	case (p.fleet == "") != (p.key == "") && !p.offRoster():
		return usagef("--fleet and --key go together; with neither, this machine reads everything alone")
	case p.fleet == "" && p.listen != "" && !p.offRoster():
		return usagef("--listen needs --fleet and --key; with no fleet, no port is opened")
	case p.patience < 0 || p.scrub < 0 || p.maxReads < 0:
		return usagef("--patience, --scrub and --max-reads cannot be negative")
	case p.regionalCopy && p.members != 0:
		return errRegionalSeats
	case p.nice < 0 || p.nice > 19:
		return usagef("--nice must be from 0 to 19")
	}
	return cmp.Or(p.checkAdmission(), p.follower.check(p.offRoster()), p.checkSeats(), p.overdraft.check())
}

// config loads what the flags name. It does not contact the vault.
func (p *peerFlags) config(ctx context.Context, rawURL string) (cfg node.Config, terms resolve.Terms, err error) {
	if err = p.check(); err != nil {
		return cfg, terms, err
	}
	reuse, err := p.reusable()
	if err = cmp.Or(checkApart(rawURL, p.out), err); err != nil {
		return cfg, terms, err
	}
	if terms, err = p.terms(rawURL); err != nil {
		_ = p.locate(ctx, &cfg) // so that an agent can tell 'mete status' what is wrong
		return cfg, terms, err
	}
	p.entered.Do(func() {
		background.Enter(ctx, p.nice)
		_, p.meter.Download = p.throttles(ctx)
		terms.Manifests.Access.Traffic = p.options.Traffic
		if network := systemOf(ctx).Transport; network != nil {
			terms.Manifests.Access.Dial = network.DialContext
		}
	})
	cfg = node.Config{Out: p.out, Policy: p.policy, Patience: p.patience, MaxReads: p.maxReads, Began: time.Now(), TestHooks: systemOf(ctx).Hooks}
	cfg.Overdraft, cfg.OverdraftAfter = int64(p.overdraft.chunks), p.overdraft.after
	cfg.Rehash, cfg.Scrub, terms.MaxReads = p.rehash, p.scrub, p.maxReads
	terms.Meter, cfg.RegionalCopy, cfg.Policy.Reuse = &p.meter, p.regionalCopy, reuse
	cfg.Policy.Host, cfg.Policy.Mirror = source.Host(rawURL), p.options.Canonical != ""
	if err = p.locate(ctx, &cfg); err != nil {
		return cfg, terms, err
	}
	if cfg.Roster.Seed == "" && terms.Seed == "" && terms.Declaration.Byzantine {
		return cfg, terms, fmt.Errorf("%s has no seed, so liars could know beforehand who reads what; run 'mete fleet init' again "+
			"in its folder, which keeps every key, and copy the new roster to all peers", p.fleet)
	}
	if _, err = cfg.Identity(); err != nil {
		return cfg, terms, err
	}
	if cfg.Source, err = systemOf(ctx).openSource(ctx, p.release.vaultURL(rawURL), sourceOptions(p.options, terms)); err == nil {
		if endpoint := cfg.Source.Traits().Endpoint; endpoint != "" {
			cfg.Policy.Host += depot.AtEndpoint + endpoint
		}
		cfg.Source, terms = p.release.in(cfg.Source, terms)
		cfg.ReadTwice = p.readTwice.from(cfg.Source)
		cfg.Policy.ReadTwice, cfg.Policy.SumsWaived = cfg.ReadTwice, terms.SkipWeakChecksums
		cfg.Policy.ReadOnce = p.readTwice == "never"
	}
	return cfg, terms, err
}

// locate fills in the node's place in the network and in the fleet.
func (p *peerFlags) locate(ctx context.Context, cfg *node.Config) (err error) {
	cfg.Network.Listen, cfg.Network.Proxy, cfg.Network.Transport = p.listen, p.proxy, systemOf(ctx).Transport
	cfg.Network.Upload, cfg.Network.Download = p.throttles(ctx)
	cfg.Network.Join, cfg.Place, cfg.Advertise = p.follower.join, place.Parse(p.follower.region), p.follower.advertise
	if m := p.unfiled(); m != nil {
		cfg.Roster, cfg.Key, cfg.Network.Transport = m.roster, m.key, m.transport
	} else if cfg.Roster, cfg.Key, err = p.admit(false); err != nil {
		return err
	}
	cfg.Access = p.access
	return nil
}
