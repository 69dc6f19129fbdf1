#!/usr/bin/env bash
# What a sync and a machine's real work do to each other. The peers of a scenario share some cores
# with as many compressors, and the lab has the other cores. Prints a line for each niceness, after
# one with no work running. Needs Linux, zstd and jq.
#
#     [CORES=6] [JOBS=6] [NICE="none 0 10 19"] [PROGRAM=mete] bench/beside-work.sh mete-lab SCENARIO [FLAGS]
set -euo pipefail
lab=$(realpath "$1") cores=${CORES:-6}
shift
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
shared=0-$((cores - 1)) rest=$cores-$(($(nproc) - 1))

# Each compressor keeps one core full of made-up bases. Short jobs would leave gaps for the peers.
head -c 16M /dev/urandom | tr '\0-\377' "$(printf 'ACGT%.0s' {1..64})" >"$work/bases"
seq 20000 | sed "s#.*#$work/bases#" >"$work/list"
log_bytes() {
	while sleep 0.2; do
		for pid; do cat "/proc/$pid/io"; done | awk -v now="$EPOCHREALTIME" '/^rchar/ { n += $2 } END { printf "%s %.0f\n", now, n }'
	done >"$work/bytes"
}
rate() { # from when, and for how many seconds
	awk -v from="$1" -v seconds="$2" '$1 >= from && $1 <= from + seconds { if (!t) { t = $1; n = $2 } else rate = ($2 - n) / ($1 - t) }
		END { printf "%.0f", rate }' "$work/bytes"
}

for nice in ${NICE:-none 0 10 19}; do
	: >"$work/bytes"
	: >"$work/starts"
	alone=1
	if [ "$nice" != none ]; then
		pids=()
		for job in $(seq "${JOBS:-$cores}"); do
			taskset -c $((job % cores)) zstd -q -5 --single-thread -c --filelist "$work/list" >/dev/null &
			pids+=($!)
		done
		(taskset -cp "$rest" $BASHPID >/dev/null && log_bytes "${pids[@]}" 2>/dev/null) &
		began=$EPOCHREALTIME
		sleep 5
		alone=$(rate "$began" 5)
	fi
	cat >"$work/peer" <<-EOF
		#!/usr/bin/env bash
		[ "\$1" = get ] && set -- "\$@" --nice ${nice/none/10} && echo \$EPOCHREALTIME >>$work/starts
		GOMAXPROCS=${THREADS:-$cores} exec taskset -c $shared $(realpath "${PROGRAM:-$lab}") "\$@"
	EOF
	chmod +x "$work/peer"
	taskset -c "$rest" "$lab" run "$@" --json --program "$work/peer" >"$work/report" 2>"$work/log" || tail -n 1 "$work/log" >&2
	beside=$(rate "$(head -n 1 "$work/starts")" "$(jq '.seconds + 0.001' "$work/report")")
	jq -r --arg nice "$nice" --argjson kept "$(jq -n "$beside / $alone")" 'def two: . * 100 | round / 100;
		"nice \($nice): \(.exact) of \(.honest) exact, \(.over_floor.worst | two) floors, " +
		"\(.shares.median | two) shares at the median and \(.shares.worst | two) at worst, " +
		"\([.peers[].cpu_seconds] | add | round) core-seconds" + if $kept > 0 then "; the work ran at \($kept * 100 | round)%" else "" end' "$work/report"
	jobs -p | xargs -r kill
	wait
done
