package stage

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestEveryComponentOfASlurmJobIsLaunched(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "srun"), []byte("#!/bin/sh\necho $1 $SLURM_JOB_ID $SLURM_EXACT"), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"PATH": dir, "SLURM_JOB_ID": "7", "SLURM_EXACT": "1", "SLURM_HET_SIZE": "2",
		SlurmNodes: "n0", SlurmNodes + "_HET_GROUP_0": "n0", SlurmNodes + "_HET_GROUP_1": "n[0-2]"} {
		t.Setenv(name, value)
	}
	hosts, launcher, err := SlurmJob(t.Context())
	if err != nil || len(hosts) != 3 {
		t.Fatal(hosts, err)
	}
	for i, want := range []string{"--het-group=0 7\n", "--het-group=1 7\n", "--het-group=1 7\n"} {
		if got, err := exec.Command("/bin/sh", "-c", launcher, "launcher", hosts[i].Name).CombinedOutput(); string(got) != want {
			t.Errorf("for %s, srun got %q, want %q: %v", hosts[i].Name, got, want, err)
		}
	}
}

func TestASlurmStepStartsInTheHomeFolder(t *testing.T) {
	home := t.TempDir()
	if err := os.WriteFile(filepath.Join(home, "srun"), []byte("#!/bin/sh\ntest . -ef \"$HOME\""), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"PATH": home, "HOME": home, "SLURM_HET_SIZE": "", SlurmNodes: "n0"} {
		t.Setenv(name, value)
	}
	_, launcher, err := SlurmJob(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command("/bin/sh", "-c", launcher, "launcher", "n0").CombinedOutput(); err != nil {
		t.Errorf("srun started elsewhere: %v %s", err, said)
	}
}
