#!/usr/bin/env bash
# Plays one machine's part in a night on real machines. README.md, beside this, says how to use it.
#
#     play.sh SETTINGS NAME NIGHT WORK LOGS prepare|start|await
set -euo pipefail
settings=$1 name=$2 night=$3 work=$4/copy logs=$5/$3 stage=$6
here=$(dirname "$settings")
bytes=1000000003 chunk=620000 rate=2 latency=100ms deadline=120 attack=mixed
# shellcheck source=/dev/null
source "$settings"

# A line of the hosts file is: name, address, region, part. Each region has a vault.
read -r _ _ region part < <(grep "^$name " "$here/hosts")
vault=$(awk -v region="$region" '$3 == region && $4 == "vault" { print $2 }' "$here/hosts")
data=(--generate "$bytes") published=() job=(--fleet "$here/fleet/fleet.json" --chunk-size "$chunk" --json --out "$work/archive.bin")
case $night in
second*) data+=(--changed 1) ;;
liars*) published=(--digest) job+=(--faults byzantine --beta 0.375) ;;
esac
job+=(--key "$here/fleet/keys/$name.key" --seed "$night")
[[ $night == liars* ]] || part=${part/liar/peer}

serve() { "$here/mete" vault "${data[@]}" "${published[@]}" --chunk-size "$chunk" "$@" >>"$logs/vault.log" 2>&1; }
until_seen() { for ((n = 0; n < 5 * deadline; n++)); do if grep -qs "$1" "$2"; then break; else sleep 0.2; fi; done; }
stamp() { while read -r line; do echo "$EPOCHREALTIME ${line:0:200}"; done; }
received() { awk '/:/ && $1 != "lo:" { print "received", $1, $2 }' /proc/net/dev; }

# The adversary knows all the liars' keys, and gets the data from a free vault of its own.
lie() {
	serve --listen 127.0.0.1:8400 &
	until_seen http "$logs/vault.log"
	awk -v self="$name" -v keys="$here/fleet/keys" -v attack="$attack" '$4 == "liar" {
		printf "%s{\"Key\": \"%s/%s.key\", %s}", n++ ? "," : "{\"Liars\": [", keys, $1,
			$1 == self ? "\"Attacks\": [\"" attack "\"]" : "\"Elsewhere\": true"
	} END { print "]}" }' "$here/hosts" | "$here/mete-lab" adversary http://liar:x@127.0.0.1:8400/archive.bin "${job[@]}"
}

case $stage,$part in
prepare,*)
	[[ $night == second* ]] || rm -rf "$work"
	mkdir -p "$work" "$logs"
	if [ "$part" = vault ]; then
		"$here/mete" vault sum "${data[@]}" >"$logs/truth" &
		serve --listen ":${vault#*:}" --rate "$rate" --latency "$latency" --meter "$logs/meter" &
		until_seen http "$logs/vault.log"
		until_seen archive "$logs/truth"
	elif [ "$part" = liar ]; then
		lie >"$logs/liar.log" 2>&1 &
		until_seen ready "$logs/liar.log"
	fi
	;;
start,vault) # the meter, second by second, shows what the victims had read when they were struck
	for ((n = 0; n < deadline; n++)); do
		"$here/mete" vault meter "$logs/meter" | tr -d ' \n' | sed 's/,"files":{[^}]*}//g; s/^/'"$EPOCHREALTIME"' /; s/$/\n/'
		sleep 1
	done >>"$logs/readings" 2>&1 &
	;;
start,liar | await,liar | await,vault) ;;
start,*)
	{ echo "started $name $part $(cat /proc/sys/net/ipv4/tcp_congestion_control)" && received; } | stamp >>"$logs/events"
	("$here/mete" get "http://$name:x@$vault/archive.bin" "${job[@]}" --linger 1h | stamp) >>"$logs/events" 2>>"$logs/peer.log" &
	;;
await,*)
	[[ $night,$part == crash*,killed ]] && exit
	until_seen '"event":"done"' "$logs/events"
	{ received && ps -C mete -o cputimes=,rss= | sed 's/^/used /' && echo "sum $(nice sha256sum <"$work/archive.bin")"; } | stamp >>"$logs/events"
	;;
esac
