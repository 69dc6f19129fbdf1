#!/usr/bin/env bash
# The whole audit of the working tree; see cmd/audit/README.md. It needs Linux, about
# 30 GB of memory, iproute2, and leave to make a user namespace. In that it mounts small
# disks, and has a network of its own, so that its ports clash with nothing.
# Power cuts, rot beneath the file system and the meter of a path also need root, loop devices,
# mkfs.ext4, mkfs.xfs, Linux 6.14, and 5 GB in /var/tmp. Other users' fleets go without them.
# Paused peers die if the terminal closes: to leave it running, start it with setsid.
# Usage: [AT_ONCE=1200] [PEERS=800] cmd/audit/all.sh [FIRST-SEED], a multiple of ten.
# A small machine can run fewer peers at once, and give the large fleets fewer.
set -euo pipefail
cd "$(dirname "$0")/../.."
seed=${1:-0} peers=${PEERS:-800}
work=$(mktemp -d /dev/shm/mete-audit.XXXXXX)
fleets=$work/fleets namespaces=-Urmn every_feature=false
if ((EUID == 0)); then namespaces=-mn every_feature=true; fi
go build -o "$work/" ./cmd/mete ./cmd/mete-lab ./cmd/audit

failed=0
audit() {
	PATH=$PATH:/usr/sbin unshare $namespaces sh -c 'ip link set lo up && exec "$@"' - \
		"$work/audit" run "$work/mete" "$fleets" "$@" || failed=1
}
audit --seed "$seed" --fleets 200 --weeks 40 --seasons 40 --at-once "${AT_ONCE:-1200}" --every-fault
audit --seed $((seed + 1)) --fleets 1 --peers "$peers" # the checksum rule
audit --seed $((seed + 4)) --fleets 1 --peers "$peers" # the crash rule
# Most seeds have all liars behave alike. These are the first from 5000, under each rule, that mix them.
audit --seed 5005 --fleets 1 --peers "$peers" # the checksum rule, 300 liars
audit --seed 5007 --fleets 1 --peers "$peers" # the seal rule, 120 liars and 180 dead
audit --seed 5022 --fleets 1 --peers "$peers" # the quorum rule, 300 liars
# Under the direct rule peers make no links, so a large fleet would load only the audit's vault.

fleets=$(mktemp -d /var/tmp/mete-audit.XXXXXX)
audit --seed "$seed" --fleets 0 --variants 200 --at-once "${AT_ONCE:-1200}" --every-fault=$every_feature

if ((failed)); then
	echo "The audit failed. Look for BROKEN above; the records are in $work/fleets and $fleets." >&2
	exit 1
fi
rm -rf "$work" "$fleets"
echo "The audit passed."
