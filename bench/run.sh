#!/usr/bin/env bash
# Repeats the headline figures of docs/performance.md on one machine, and checks every copy.
#
#   bench/run.sh [CASE...]
#
#   wide    10,000 simulated nodes, on a quiet night and with a third late and a fifth lost
#   deep    4 GB to four peers at 25 Gbit/s, beside libtorrent
#   many    a million files to three peers, beside rsync -c
#   down    800 peers, of which 30% are absent, killed or paused
#   liars   800 peers, of which 300 use every attack: with a seal, with a checksum, and with no hash
#   after   the night after, when 1% of a file is new, beside rsync
#
# With no CASE it runs them all, which takes about half an hour on 32 cores, and needs 40 GB in /dev/shm.
# It exits with 1 if a copy was wrong, a peer failed, or a scenario missed one of its limits.
# deep, many and after need root, and Debian's b3sum, e2fsprogs, iproute2, nginx-light, python3-libtorrent, rsync and time.
#
#   COMMIT  measure this commit, such as 991d55c, and not the working tree
#   BUILD   or the mete and mete-lab in this folder
set -euo pipefail
bench=$(realpath "$(dirname "$0")") && root=$(dirname "$bench")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

go build -C "$root" -o "$work/tree/" ./cmd/mete ./cmd/mete-lab
build=$(realpath "${BUILD:-$work/tree}")
if [[ ${COMMIT:-} ]]; then
	build=$work/commit
	git -C "$root" archive --prefix=source/ "$COMMIT" | tar -x -C "$work"
	go build -C "$work/source" -o "$build/" ./cmd/mete...
fi

status=0
# play COMMAND... goes on after a failure, since a miss is a result too.
play() { TMPDIR=/dev/shm "$@" || status=1; }

simulate() { "$build/mete-lab" sim --peers 64 --followers 9936 --rule crash --night "$1" | sed "s/^/$1: /"; }

(($#)) || set -- wide deep many down liars after
for case; do
	printf '\n== %s\n' "$case"
	case $case in
	wide)
		simulate quiet &
		play simulate churn
		play wait $!
		;;
	deep) play env DISK=ext4 TOOLS="mete libtorrent" "$bench/one-file.sh" "$build/mete" 4G ;;
	many) play env NIGHTS="first changed" "$bench/many-files.sh" "$build/mete" 1000000 ;;
	down) play "$work/tree/mete-lab" run --program "$build/mete" "$root/scenarios/thirty-percent-down.json" ;;
	liars)
		# Liars must speak the build's own protocol, so they come from its own lab.
		for hash in seal checksum nothing; do
			echo "The vault publishes: $hash"
			play "$build/mete-lab" run --publishes $hash "$root/scenarios/attack-800.json"
		done
		;;
	after) play env PEERS=60 MBIT=40 NIGHTS="first changed" TOOLS="mete rsync" "$bench/one-file.sh" "$build/mete" 240M ;;
	*) echo "unknown case: $case" >&2 && exit 2 ;;
	esac
done
exit $status
