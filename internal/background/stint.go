package background

import (
	"runtime"
	"time"
)

// leastStint is long enough for a scheduler to give the processor to any other thread that wants it.
const leastStint = 10 * time.Millisecond

// Stints times idle work that is mostly computing, so that it is quick on a machine with nothing else to do.
// All calls come from one goroutine, which stays on its thread until End.
type Stints struct {
	began time.Time
	ran   time.Duration // the thread's processor time by then
}

// BeginStints begins the first stint.
func BeginStints() *Stints {
	runtime.LockOSThread()
	return &Stints{time.Now(), threadTime()}
}

// End comes after the last step.
func (s *Stints) End() { runtime.UnlockOSThread() }

// Step follows a small amount of work. If that ends a stint, it calls rest with the time that counts for a Pacer.
func (s *Stints) Step(rest func(worked time.Duration) error) error {
	took := time.Since(s.began)
	if took < leastStint {
		return nil
	}
	err := rest(charged(took, threadTime()-s.ran))
	s.began, s.ran = time.Now(), threadTime()
	return err
}

// charged returns how much of a stint counts. If the thread ran for nearly all of it, then nobody wanted the processor,
// and the disk was in use only for the remainder.
func charged(took, ran time.Duration) time.Duration {
	if waited := max(took-ran, 0); waited <= took/4 {
		return waited
	}
	return took
}
