#!/usr/bin/env bash
# The most that one peer can take in and pass on. Three peers stand in a line on the loopback: the
# first has a file, and the other two start together and write it to FOLDER. Prints the rate at
# which the last one got it, for mete, a bare TLS relay and libtorrent in turn.
#
#     bench/relay/run.sh FOLDER METE [FLAG...]     # the flags are for 'mete get'
#
# It needs a quiet machine of some 24 cores, and Debian's python3-libtorrent unless TOOLS leaves that out.
set -euo pipefail
gigabytes=${GB:-4} rounds=${ROUNDS:-3} port=${PORT:-17400} tools=${TOOLS:-mete tls libtorrent}
here=$(cd "$(dirname "$0")" && pwd) mete=$2
work=$(mktemp -d "$1/mete-relay.XXXXXX")
shift 2
flags=("$@")
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

# Each of these runs peer $1, which prints a line with "done" in it when it has the file.
peer_mete() {
	exec "$mete" get "$(sed "s#//#//p$1:x@#" "$work/url")" --fleet "$work/fleet$1.json" --key "$work/keys/p$1.key" \
		--out "$work/$1/file" --linger 1h --json "${flags[@]}" "${limit[@]}"
}
peer_tls() { exec "$work/tls" "$1" "$work/$1/file" $((gigabytes * 1000000000)) $((port + 10)); }
peer_libtorrent() { exec "$here/torrent.py" "$1" "$work/$1/file" "$work/torrent" $((port + 20)); }

start() {
	mkdir -p "$work/$2"
	: >"$work/said$2"
	"peer_$1" "$2" >>"$work/said$2" 2>"$work/log$2" &
	pids[$2]=$!
}
await() {
	for peer; do
		until grep -q '"done"' "$work/said$peer"; do
			kill -0 "${pids[peer]}" || { cat "$work/log$peer" >&2 && exit 1; }
			sleep 0.02
		done
	done
}
stop() {
	kill -9 "${pids[@]}"
	wait "${pids[@]}" 2>/dev/null || true
}

for i in 1 2 3; do echo "p$i 127.0.0.1:$((port + i)) here"; done | "$mete" fleet init - --dir "$work" 2>/dev/null
sed "s/:$((port + 3))/:1/" "$work/fleet.json" >"$work/fleet1.json" # the two ends cannot find each other
sed "s/:$((port + 1))/:1/" "$work/fleet.json" >"$work/fleet3.json"
cp "$work/fleet.json" "$work/fleet2.json"
"$mete" vault --generate "${gigabytes}GB" --listen "127.0.0.1:$port" >"$work/url" 2>/dev/null &
go build -C "$here" -o "$work/tls" .
until [ -s "$work/url" ]; do sleep 0.1; done

limit=() pids=()
for i in 1 2 3; do start mete $i; done
await 1 2 3
stop
limit=(--max-reads 1) # from now on, all must come from the first peer

for _ in $(seq "$rounds"); do
	for tool in $tools; do
		rm -rf "$work/2" "$work/3"
		start "$tool" 1
		await 1
		began=$EPOCHREALTIME
		start "$tool" 2
		start "$tool" 3
		await 2 3
		ended=$EPOCHREALTIME
		awk -v tool="$tool" -v gb="$gigabytes" -v took="$(awk "BEGIN { print $ended - $began }")" -v hz="$(getconf CLK_TCK)" \
			'{ printf "%s: %.1f Gbit/s, and %.1f core-seconds a gigabyte in the middle\n", tool, 8 * gb / took, ($14 + $15) / hz / gb }' "/proc/${pids[2]}/stat"
		stop
		cmp "$work/1/file" "$work/3/file"
	done
done
