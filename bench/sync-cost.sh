#!/usr/bin/env bash
# Times what it costs to count each read on the disk before it is made, and checks every copy.
#
#   bench/sync-cost.sh METE [CASE...]
#
# Peers read one file from 'mete vault' over the loopback. Each case prints its seconds, and the last line is their sum.
#
#   fast        one peer, 2 GB
#   fast-fleet  four peers, 1 GB
#   slow        one peer, 50 MB, on a disk whose every sync takes SYNC_MS longer (default 30). It needs strace.
#   slow-fleet  the same with four peers
#
# WORK says where the data goes (default /var/tmp).
set -euo pipefail
mete=$(realpath "$1")
shift
(($#)) || set -- fast fast-fleet slow slow-fleet
work=$(mktemp -d -p "${WORK:-/var/tmp}") vault=
trap '[[ -z $vault ]] || kill "$vault"; rm -rf "$work"' EXIT
cd "$work"

for name in "$@"; do
	peers=1 on=()
	[[ $name != *-fleet ]] || peers=4
	case $name in
	fast) size=2GB ;;
	fast-fleet) size=1GB ;;
	slow | slow-fleet)
		size=50MB syncs=fsync,fdatasync,syncfs
		on=(strace -f --seccomp-bpf -o /dev/null -e "trace=$syncs" -e "inject=$syncs:delay_exit=${SYNC_MS:-30}ms")
		;;
	*) echo "no such case: $name" >&2 && exit 2 ;;
	esac
	head -c "$size" /dev/urandom >data
	sync data
	for i in $(seq $peers); do echo "$i 127.0.0.1:$((17000 + i)) here"; done >hosts
	"$mete" fleet init hosts --dir fleet &>/dev/null
	mkfifo url
	"$mete" vault data >url 2>/dev/null &
	vault=$!
	url=$(awk '{ print $NF }' <(head -1 url))
	sleep 3 # a file that has only just been written is not read at once

	began=$EPOCHREALTIME getters=() watchers=()
	for i in $(seq $peers); do
		: >"events.$i"
		"${on[@]}" "$mete" get "$url" --out "out/$i" --fleet fleet/fleet.json --key "fleet/keys/$i.key" --faults crash --nice 0 --json >>"events.$i" 2>"log.$i" &
		getters[i]=$!
		grep -q '"event":"done"' <(tail -f -n +1 -s 0.02 --pid $! "events.$i") &
		watchers[i]=$!
	done
	for i in $(seq $peers); do wait "${watchers[i]}" || { tail "log.$i" >&2 && exit 1; }; done
	awk -v name="$name" -v from="$began" -v to="$EPOCHREALTIME" 'BEGIN { printf "%s %.2f s\n", name, to - from }' | tee -a results
	wait "${getters[@]}"
	for i in $(seq $peers); do cmp data "out/$i"; done
	kill $vault
	wait $vault || true
	vault=
	rm -rf out fleet url data
done
awk '{ sum += $2 } END { printf "total %.2f s\n", sum }' results
