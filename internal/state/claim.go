package state

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
)

// Some shared disks keep each machine's locks to that machine: NFS with nolock, Lustre with localflock, and most of FUSE.
// So on a disk that is not local, the holder of an output's lock also keeps a claim in the state folder. That is a
// file with a name of its own, which the holder keeps changing. A claim that stands still for claimLife has lapsed,
// and the next process removes it. A holder that was only paused then finds its claim gone, and stops.
const (
	claimPrefix = "claim-"

	claimRenewal = 3 * time.Second
	claimLife    = time.Minute
	claimPoll    = 250 * time.Millisecond
)

// GatePrefix begins the name of a folder that holds Stage and Replaced while the holder of a claim moves them to or from the output.
const GatePrefix = "gate-"

// A claimant is what a claim's name says of its process. It spares the wait for a claim to lapse, where this machine can tell that the process is dead.
type claimant struct {
	mount     string // the kernel, and the mount through which it took the lock; "" if that is not known
	processes string // the kernel, and the namespace in which pid counts; likewise
	pid       int
}

func (s Folder) claimant() claimant {
	c := claimant{pid: os.Getpid()}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return c
	}
	inBoot := func(what any) string { return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(boot, what))) }
	var folder syscall.Stat_t
	if syscall.Lstat(s.Dir, &folder) == nil {
		c.mount = inBoot(folder.Dev)
	}
	if namespace, err := os.Readlink("/proc/self/ns/pid"); err == nil {
		c.processes = inBoot(namespace)
	}
	return c
}

func (c claimant) newName() Name {
	return Name(fmt.Sprintf("%s%s-%s-%d-%s", claimPrefix, c.mount, c.processes, c.pid, strings.ToLower(rand.Text())))
}

// outlives reports whether c, which has the lock on its own mount, can be sure that a claim's process has ended.
func (c claimant) outlives(claim Name) bool {
	fields := strings.Split(strings.TrimPrefix(string(claim), claimPrefix), "-")
	if len(fields) != 4 {
		return false
	} else if c.mount != "" && fields[0] == c.mount {
		return true
	}
	pid, _ := strconv.Atoi(fields[2])
	return c.processes != "" && fields[1] == c.processes && pid > 0 && errors.Is(syscall.Kill(pid, 0), syscall.ESRCH)
}

// claim makes this process's claim, once every other has lapsed. It returns disk.ErrLocked if one is renewed.
func (s Folder) claim(ctx context.Context, self claimant, waiting func()) (Name, error) {
	for {
		// Each makes its own before it lists the others, so of two that start together, at least one sees the other.
		own := self.newName()
		if err := s.touch(own); err != nil {
			return "", err
		}
		names, err := s.FS.ReadDir(s.Dir)
		others := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, claimPrefix) || name == string(own) })
		if err == nil && len(others) == 0 {
			return own, nil
		}
		err = cmp.Or(err, s.FS.Remove(s.Path(own)))
		for _, other := range others {
			if err == nil && !self.outlives(Name(other)) {
				err = s.awaitLapse(ctx, Name(other), waiting)
			}
			if err == nil {
				err = unlessMissing(s.FS.Remove(s.Path(Name(other))))
			}
		}
		if err != nil {
			return "", err
		} else if backoff.Sleep(ctx, mathrand.N(claimPoll)) != nil { // so that two do not meet again
			return "", disk.ErrLocked
		}
	}
}

// touch makes an empty file, unless there is one of that name.
func (s Folder) touch(name Name) error {
	f, err := s.FS.OpenFile(s.Path(name), os.O_RDWR|os.O_CREATE)
	if err == nil {
		f.Close()
	}
	return err
}

// awaitLapse returns nil once a claim is gone, or has stood still for claimLife, which it notes for AfterLapse. It compares no clocks.
func (s Folder) awaitLapse(ctx context.Context, claim Name, waiting func()) error {
	first, err := s.readClaim(claim)
	for waited := time.Duration(0); err == nil && waited < claimLife; waited += claimPoll {
		if waited == 2*claimRenewal {
			waiting()
		}
		if backoff.Sleep(ctx, claimPoll) != nil {
			return disk.ErrLocked
		}
		var now string
		if now, err = s.readClaim(claim); err == nil && now != first {
			return disk.ErrLocked
		}
	}
	if err != nil {
		return unlessMissing(err)
	}
	return cmp.Or(s.touch(Lapsed), s.FS.SyncDir(s.Dir))
}

// readClaim returns something that each renewal changes. It opens the file first, which makes NFS ask its server.
func (s Folder) readClaim(claim Name) (string, error) {
	data, err := disk.ReadFile(s.FS, s.Path(claim))
	if err != nil {
		return "", err
	}
	info, err := s.FS.Stat(s.Path(claim))
	return fmt.Sprint(data, info.Modified), err
}

// renew changes both the bytes and the time of a claim, since a full disk takes no bytes, and some disks keep no times.
// It fails only if the claim cannot be opened. One that cannot be changed may lapse, which the next call finds.
func (s Folder) renew(claim Name) error {
	s.FS = disk.Fenced(s.FS, nil) // which calls this
	f, err := s.FS.OpenFile(s.Path(claim), os.O_RDWR)
	if err != nil {
		return err
	}
	_, _ = f.WriteAt([]byte(rand.Text()), 0)
	_ = f.Close()
	_ = s.FS.SetTime(s.Path(claim), time.Now().UnixNano())
	return nil
}

// keepRenewing runs until ctx ends.
func (l *heldLock) keepRenewing(ctx context.Context) {
	for backoff.Sleep(ctx, claimRenewal) == nil {
		_ = l.check() // CheckLock reports it
	}
}

func unlessMissing(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}

func isGone(err error) bool { return disk.Missing(err) || errors.Is(err, syscall.ESTALE) }
