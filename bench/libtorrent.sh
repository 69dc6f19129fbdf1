#!/usr/bin/env bash
# Times mete or libtorrent on twelve fleets, and prints for each the slowest peer's time over the floor.
#
#     bench/libtorrent.sh HARNESS PROGRAM SEED [WAVE...]
#
# HARNESS is the outside harness of docs/performance.md. PROGRAM is a build of mete, or the word
# libtorrent. It needs root, iproute2, nftables, /dev/net/tun, python3-libtorrent, 32 idle cores,
# and 50 GB under $TMPDIR, in memory. The fleets of one wave run side by side, for half a minute.
set -euo pipefail
harness=$1 program=$2 seed=$3 waves=("${@:4}")
((${#waves[@]})) || waves=(1 2 3 4 5)
[ "$program" = libtorrent ] && program=$(dirname "$0")/libtorrent-peer.py
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# The last column is mete's chunk in kB. A piece is one chunk, or a few of 250. The round trip and the loss are between regions.
#	wave	peers	regions	ms	loss	Mbit/s	MB	piece
fleets='
	1	2	1	0	0	20	50	250
	1	3	3	100	0	100	250	620
	1	8	1	0	0	200	640	8000
	1	15	1	0	0	20	50	120
	1	15	3	150	0.005	50	125	250
	1	30	3	80	0	20	50	60
	2	36	3	0	0	100	250	620
	2	8	3	0	0	1000	2500	2000
	3	2	1	0	0	1000	2500	250
	3	50	1	0	0	200	500	250
	4	100	3	0	0	50	125	620
	5	200	3	0	0	20	50	10'

play() {
	local peers=$1 regions=$2 ms=$3 loss=$4 mbit=$5 mb=$6 piece=$7 here
	local kib=$((mbit < 200 ? 128 : mbit < 1000 ? 256 : 1024)) # libtorrent pays for no claims, so it gets the pieces that suit its links
	here=$(mktemp -d -p "$work")
	# The vault paces a reader by the chunks that it touches, so small requests need small chunks.
	[[ $program == *libtorrent-peer.py ]] && piece=16
	# The vault gives each reader a quarter of its link, or half as much again as its part needs.
	local rate=$((mbit * 125000 * (peers < 6 ? 6 : peers) / peers / 4))
	cat >"$here/fleet.json" <<-END
		{"seed": $seed, "peers": $peers, "regions": $regions, "region_rtt_ms": $ms, "region_loss": $loss,
		 "link_mbit": $mbit, "mtu": $((mbit < 200 ? 1500 : 9000)), "threads": $((mbit < 1000 ? 2 : 4)),
		 "bytes": ${mb}000003, "chunk_bytes": ${piece}000, "vault_chunks_per_s": $((rate / piece))e-3, "deadline_s": 60}
	END
	mkdir "$here/source"
	local verdict
	verdict=$(SOURCE_COPY=$here/source/archive.bin DEGREE=4 PIECE_KIB=$kib "$harness" -program "$program" "$here/fleet.json" 2>&1) || true
	rm -rf "$here"
	printf '%3d peers, %d x %3d ms, %4d Mbit/s, %4d kB: %s\n' "$peers" "$regions" "$ms" "$mbit" "$7" "$(awk '
		/^time/ { median = $(NF - 2); worst = $NF } /^host/ { busy = $(NF - 3); stolen = $(NF - 1) }
		END { print worst " (median " median " busy " busy ", stolen " stolen ")", / holds$/ ? "" : $0 }' <<<"$verdict")"
}

for wave in "${waves[@]}"; do
	while read -r -a fleet; do
		if [ "${fleet[0]:-}" = "$wave" ]; then
			play "${fleet[@]:1}" &
		fi
	done <<<"$fleets" | sort -n
done
