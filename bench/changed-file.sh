#!/usr/bin/env bash
# Two nights of one 40 GB file, of which 1% is new on the second: inserted in a thousand places,
# or with CHANGE=--changed=1 rewritten in 20,000. There is a peer in each folder given, which needs room for both versions.
#
#     bench/changed-file.sh METE /disk1/scratch /disk2/scratch ...
#
# On the second night peers send each other 200 Mbit/s at most. The vault has no limit unless RATE sets
# one, in chunks a second: a few peers have shares far larger than those of a real fleet.
# LATE starts the first peer only once the others are done, so that all of its copy comes from them.
set -euo pipefail
mete=$(realpath "$1") size=${SIZE:-40GB} port=${PORT:-17500} work=$(mktemp -d) outs=("${@:2}")
change=${CHANGE:---inserted=1} outs=("${outs[@]/%//mete-changed-file}")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work" "${outs[@]}"' EXIT
cd "$work"
for i in "${!outs[@]}"; do echo "p$i 127.0.0.1:$((port + 1 + i)) here"; done >hosts
"$mete" fleet init hosts --dir . 2>/dev/null

# run "PEER..." FLAG... starts some peers, and waits until they are done.
run() {
	local began=$EPOCHREALTIME i
	for i in $1; do
		"$mete" get "$(sed "s#//#//p$i:x@#" url)" --fleet fleet.json --key "keys/p$i.key" --out "${outs[i]}/out" \
			--beta 0.5 --linger 1h "${@:2}" 2>"log$i" &
		pids[i]=$!
	done
	for i in $1; do
		until grep -qs 'msg="done' "log$i"; do
			kill -0 "${pids[i]}" || { tail "log$i" && exit 1; }
			sleep 0.1
		done
		awk "BEGIN { printf \"p$i: %.1f s, \", $(date -d "$(sed -n 's/^time=\(\S*\) .*msg="done.*/\1/p' "log$i")" +%s.%N) - $began }"
		grep -o 'reads=.*' "log$i" | sed 's/ digest=\S*//'
	done
}

serve() {
	rm -f url log*
	"$mete" vault --generate "$size" --listen "127.0.0.1:$port" "$@" >url 2>/dev/null &
	vault=$!
	until [ -s url ]; do sleep 0.1; done
}

stop() {
	for i in "${!outs[@]}"; do awk "/VmHWM/ { printf \"p$i: %d MiB. \", \$2 / 1024 }" "/proc/${pids[i]}/status"; done
	echo
	kill "${pids[@]}" "$vault"
	wait "${pids[@]}" "$vault"
}

"$mete" vault sum --generate "$size" "$change" >truth &
summing=$! all=("${!outs[@]}") links=(--upload-limit 25MB --download-limit 25MB)
echo "The first night"
serve
run "${all[*]}"
stop
wait "$summing"

echo "The second night"
serve "$change" --rate "${RATE:-0}"
if [ -n "${LATE:-}" ]; then
	run "${all[*]:1}" "${links[@]}"
	run 0 "${links[@]}"
else
	run "${all[*]}" "${links[@]}"
fi
stop

for i in "${all[@]}"; do
	[ "$(openssl dgst -sha256 -r "${outs[i]}/out" | cut -c1-64)" = "$(cut -c1-64 truth)" ] && echo "p$i is exact" &
	pids[i]=$!
done
for pid in "${pids[@]}"; do wait "$pid"; done
