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
#   SEED     that the data follows from, default random
#   READING  seconds that the members' reads take, default 30. The faults should come within them.
#   JOIN     give every node the same --join list, of this many nodes, as a name in DNS would. By default each region has
#            its own list of three, so the fleet begins as three islands.
#   WORK     where the copies go, default /dev/shm
#   KEEP     if set, the logs and copies stay
#
# To spread the nodes over several machines, start this on all of them at once, with the same NODES and SEED, and:
#
#   HOSTS    their names, separated by spaces. With a multiple of three, each machine lies in one region.
#   INDEX    this machine's place in that list, from 0. The first also runs the vault.
#
# Each then reports on its own nodes, and keeps them running for the others' sake until you interrupt it.
set -euo pipefail
read -ra hosts <<<"${HOSTS:-127.0.0.1}"
if [[ ${HOSTS:-} ]]; then
	: "${INDEX:?}" "${SEED:?}"
else
	[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
	ip link set lo up
fi
mete=$(realpath "$1") nodes=${2:-2000} members=${MEMBERS:-64} index=${INDEX:-0}
bytes=$(numfmt --from=si --suffix=B "${SIZE:-4MB}" | tr -d B) chunk=1000
data=(--generate "$bytes" --seed "${SEED:-$RANDOM}")
work=$(mktemp -d -p "${WORK:-/dev/shm}")
pids=()
finish() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	if [[ ${KEEP:-} ]]; then echo "kept $work"; else rm -rf "$work"; fi
}
trap finish EXIT
cd "$work"

# Every machine must have the same secret, and this one guards only generated data.
echo "${data[*]}" | sha256sum | cut -c-64 >fleet.secret
chmod 600 fleet.secret
read -r sum name < <("$mete" vault sum "${data[@]}")
if ((index == 0)); then
	"$mete" vault "${data[@]}" --listen :8400 --digest --meter meter.jsonl --chunk-size $chunk \
		--rate $((bytes / chunk / members / ${READING:-30} + 1)) &>vault.log &
	pids[nodes]=$!
	disown
fi
until (: <"/dev/tcp/${hosts[0]}/8400") 2>/dev/null; do sleep 0.1; done

addresses=()
for ((i = 0; i < nodes; i++)); do
	if [[ ${HOSTS:-} ]]; then
		addresses[i]=${hosts[i % ${#hosts[@]}]}:$((10000 + i / ${#hosts[@]}))
	else
		addresses[i]=127.1.$((i / 250)).$((i % 250 + 1)):7946
	fi
done

common=$(IFS=, && echo "${addresses[*]:0:${JOIN:-0}}")

# The first nine nodes are never killed.
start() {
	local i
	for i; do
		GOMAXPROCS=2 "$mete" get "http://n$i:x@${hosts[0]}:8400/$name" --out "n$i/copy" --secret fleet.secret --members "$members" --faults crash \
			--join "${common:-${addresses[i % 3]},${addresses[(i + 1) % 3 + 3]},${addresses[(i + 2) % 3 + 6]}}" --listen "${addresses[i]}" \
			--region "r$((i % 3))/z$((i / 3 % 3))" --chunk-size $chunk --linger 24h --json >"n$i.json" 2>"n$i.log" &
		pids[i]=$!
		disown
	done
}

signal() {
	local i
	for i in "${@:2}"; do kill "-$1" "${pids[i]}"; done
}

mapfile -t all < <(seq "$index" ${#hosts[@]} $((nodes - 1)))
count=${#all[@]}
early=$((count * 2 / 3))
mapfile -t victims < <(shuf -e "${all[@]:9:early-9}" -n $((count * 3 / 10)))
killed=("${victims[@]:0:count/5}") paused=("${victims[@]:count/5}")
mapfile -t live < <(printf '%s\n' "${all[@]}" "${killed[@]}" | sort -n | uniq -u | sed 's/^/n/')

SECONDS=0
start "${all[@]:0:early}"
sleep 5
signal KILL "${killed[@]}"
signal STOP "${paused[@]}"
start "${all[@]:early}"
sleep 10
signal CONT "${paused[@]}"
echo "$count nodes: $((count - early)) came late, ${#killed[@]} were killed and ${#paused[@]} were paused, all within $SECONDS s"

waiting=("${live[@]/%/.json}")
while ((${#waiting[@]} && SECONDS < 600)); do
	sleep 1
	mapfile -t waiting < <(grep -L '"event":"done"' "${waiting[@]}")
done
echo "$((${#live[@]} - ${#waiting[@]})) of ${#live[@]} were done after $SECONDS s"
for i in "${live[@]#n}"; do grep -hs VmHWM "/proc/${pids[i]}/status" || true; done |
	sort -nk2 | awk '{kb[NR] = $2} END {printf "memory: median %d MiB, 99th percentile %d\n", kb[int(NR / 2)] / 1024, kb[int(NR * 0.99)] / 1024}'
exact=$({ sha256sum "${live[@]/%//copy}" 2>/dev/null || true; } | grep -c "^$sum" || true)
echo "$exact copies are exact"
if [[ ${HOSTS:-} ]]; then
	trap : INT TERM
	sleep infinity || true
fi
if ((index == 0)); then
	"$mete" vault meter meter.jsonl | awk -F '[:,]' -v chunks=$((bytes / chunk)) '/"chunks"/ && !n++ {printf "the fleet read %.2f copies\n", $2 / chunks}'
fi
((exact == ${#live[@]}))
