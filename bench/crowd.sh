#!/usr/bin/env bash
# Runs a crowd of real processes with no roster, while some come late, some are killed and some are paused. It checks every copy.
#
#   bench/crowd.sh METE [NODES]
#
# NODES is 2000 by default; each needs about 20 MB of memory. They stand in nine zones, on the loopback of a new network
# namespace, so it needs root. No link is shaped: this shows that the fleet holds together, and not how fast it is.
#
#   MEMBERS  default 64
#   SIZE     of the data, default 4MB
#   WORK     where the copies go, default /dev/shm
#   KEEP     if set, the logs and copies stay
set -euo pipefail
[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
ip link set lo up
mete=$(realpath "$1") nodes=${2:-2000} members=${MEMBERS:-64} bytes=$(numfmt --from=si --suffix=B "${SIZE:-4MB}" | tr -d B)
work=$(mktemp -d -p "${WORK:-/dev/shm}")
pids=()
finish() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	if [[ ${KEEP:-} ]]; then echo "kept $work"; else rm -rf "$work"; fi
}
trap finish EXIT
cd "$work"

# The vault's throttle makes the members' reads take about 30 s, so that the faults come in mid-sync.
chunk=1000
head -c "$bytes" /dev/urandom >data
"$mete" fleet secret >fleet.secret
"$mete" vault data --digest --meter meter.jsonl --chunk-size $chunk --rate $((bytes / chunk / members / 30 + 1)) &>vault.log &
until (: </dev/tcp/127.0.0.1/8400) 2>/dev/null; do sleep 0.1; done

address() { echo "127.1.$(($1 / 250)).$(($1 % 250 + 1)):7946"; }

# Each node is told of three of the first nine, which are never killed.
start() {
	local i
	for i; do
		GOMAXPROCS=2 "$mete" get "http://n$i:x@127.0.0.1:8400/data" --out "n$i/copy" --secret fleet.secret --members "$members" --faults crash \
			--join "$(address $((i % 3))),$(address $(((i + 1) % 3 + 3))),$(address $(((i + 2) % 3 + 6)))" --listen "$(address "$i")" \
			--region "r$((i % 3))/z$((i / 3 % 3))" --chunk-size $chunk --linger 24h --json >"n$i.json" 2>"n$i.log" &
		pids[i]=$!
		disown
	done
}

signal() {
	local i
	for i in "${@:2}"; do kill "-$1" "${pids[i]}"; done
}

early=$((nodes * 2 / 3))
mapfile -t victims < <(shuf -i "9-$((early - 1))" -n $((nodes * 3 / 10)))
killed=("${victims[@]:0:nodes/5}") paused=("${victims[@]:nodes/5}")
mapfile -t all < <(seq 0 $((nodes - 1)))
mapfile -t live < <(printf '%s\n' "${all[@]}" "${killed[@]}" | sort -n | uniq -u | sed 's/^/n/')

SECONDS=0
start "${all[@]:0:early}"
sleep 5
signal KILL "${killed[@]}"
signal STOP "${paused[@]}"
start "${all[@]:early}"
sleep 10
signal CONT "${paused[@]}"
echo "$nodes nodes: $((nodes - early)) came late, ${#killed[@]} were killed and ${#paused[@]} were paused, all within $SECONDS s"

waiting=("${live[@]/%/.json}")
while ((${#waiting[@]} && SECONDS < 600)); do
	sleep 1
	mapfile -t waiting < <(grep -L '"event":"done"' "${waiting[@]}")
done
echo "$((${#live[@]} - ${#waiting[@]})) of ${#live[@]} were done after $SECONDS s"
grep -hs VmHWM /proc/[0-9]*/status | sort -nk2 | awk '{kb[NR] = $2} END {printf "memory: median %d MiB, 99th percentile %d\n", kb[int(NR / 2)] / 1024, kb[int(NR * 0.99)] / 1024}'
"$mete" vault meter meter.jsonl | awk -F '[:,]' -v chunks=$((bytes / chunk)) '/"chunks"/ && !n++ {printf "the fleet read %.2f copies\n", $2 / chunks}'
exact=$({ sha256sum "${live[@]/%//copy}" 2>/dev/null || true; } | grep -c "^$(sha256sum <data | cut -c-64)" || true)
echo "$exact copies are exact"
((exact == ${#live[@]}))
