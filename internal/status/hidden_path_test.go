package status

import "testing"

func TestThePageNamesNoFolderOfTheVault(t *testing.T) {
	t.Parallel()
	for note, want := range map[string]string{
		`open /mnt/secret/ref/a: permission denied`: `open .../a: permission denied`,
		`/mnt/top secret/a: input/output error`:     `.../a: input/output error`,
		`s3://bucket/top secret/a b: 403 Forbidden`: `.../a b: 403 Forbidden`,
		`it has 3/4 of the data, at 2 MB/s`:         `it has 3/4 of the data, at 2 MB/s`,
	} {
		if got := (&View{Peers: []Peer{{Note: note}}}).hideURLs().Peers[0].Note; got != want {
			t.Errorf("the page shows %q, want %q", got, want)
		}
	}
}
