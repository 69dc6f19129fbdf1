#!/usr/bin/env bash
# The whole audit of the working tree; see docs/promises.md. It needs Linux, about
# 30 GB of memory, and leave to make a user namespace, in which it mounts small disks.
# Its ports are fixed, so run one audit at a time.
# Usage: cmd/audit/all.sh [FIRST-SEED], a multiple of ten.
set -euo pipefail
cd "$(dirname "$0")/../.."
seed=${1:-0}
work=$(mktemp -d /dev/shm/mete-audit.XXXXXX)
go build -o "$work/" ./cmd/mete ./cmd/audit

failed=0
audit() { unshare -Urm "$work/audit" run "$work/mete" "$work/fleets" "$@" || failed=1; }
audit --seed "$seed" --fleets 200 --at-once 1200
audit --seed $((seed + 1)) --fleets 1 --peers 800 # the checksum rule
audit --seed $((seed + 4)) --fleets 1 --peers 800 # the crash rule

if ((failed)); then
	echo "The audit failed. Look for BROKEN above; the records are in $work/fleets." >&2
	exit 1
fi
rm -rf "$work"
echo "The audit passed."
