#!/usr/bin/env bash
# One sync at the true size, 40 GB in 4 million chunks, with a peer in each folder
# given. The first peer is killed half-way and started again. Prints each peer's
# peak memory and processor time, and how soon that one was back at work.
#
#     bench/true-size.sh /disk1/scratch /disk2/scratch ...
set -euo pipefail
size=${SIZE:-40GB} port=${PORT:-17400} work=$(mktemp -d) folders=("$@")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work" "${folders[@]/%//mete-true-size}"' EXIT
mete=$work/mete
go build -C "$(dirname "$0")/.." -o "$mete" ./cmd/mete

for i in "${!folders[@]}"; do echo "p$i 127.0.0.1:$((port + 1 + i)) here"; done >"$work/hosts"
"$mete" fleet init "$work/hosts" --dir "$work" 2>/dev/null
"$mete" vault --generate "$size" --rate "${RATE:-15000}" --listen "127.0.0.1:$port" --meter "$work/meter" >"$work/url" 2>/dev/null &
"$mete" vault sum --generate "$size" >"$work/sum" &
summing=$!
until [ -s "$work/url" ]; do sleep 0.1; done

start() {
	GOMAXPROCS=2 "$mete" get "$(sed "s#//#//p$1:x@#" "$work/url")" --fleet "$work/fleet.json" --key "$work/keys/p$1.key" \
		--out "${folders[$1]}/mete-true-size/out" --linger 1h --json >"$work/events$1" 2>"$work/log$1" &
	pids[$1]=$!
}
bill() { "$mete" vault meter "$work/meter" | tr -d ' \n' | grep -o '"p0":{"chunks":[0-9]*' | grep -o '[0-9]*$'; }
peak() { grep VmHWM "/proc/${pids[$1]}/status"; }

for i in "${!folders[@]}"; do start "$i"; done
until grep -qs 'percent=[5-9][0-9]' "$work/log0"; do sleep 1; done
echo "p0 before the kill: $(peak 0)"
kill -KILL "${pids[0]}"
sleep 2
before=$(bill) began=$(date +%s%N)
start 0
until [ "$(bill)" -gt "$before" ]; do sleep 0.05; done
echo "p0 was reading again $((($(date +%s%N) - began) / 1000000)) ms after its restart"

wait "$summing"
for i in "${!folders[@]}"; do
	until grep -q '"done"' "$work/events$i"; do sleep 1; done
	echo "p$i after $SECONDS s: $(peak "$i") $(grep -o 'reads=.*' "$work/log$i")"
done
for i in "${!folders[@]}"; do
	[ "$(openssl dgst -sha256 -r "${folders[$i]}/mete-true-size/out" | cut -c1-64)" = "$(cut -c1-64 "$work/sum")" ] && echo "p$i is exact"
done
