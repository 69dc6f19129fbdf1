#!/usr/bin/env bash
# Twelve agents, three of them liars, keep a real tree from a read-only nginx behind a caching one, by a seal on a
# third port. Releases are uploaded slowly and in place, while agents are killed and the cache holds the old bytes.
# It fails if an agent's "current" is ever anything but a whole release. It wants nginx, rsync, curl and openssl,
# two minutes for each release, and room in TMPDIR for fifty copies of the tree.
#
#     bench/releases.sh [WHEN...]     when each release's seal is published: before, during or after its upload
#
# TREE is the tree, PORT the first of 16 free ports, and CACHE the cache's memory in seconds.
# SAME_SIZE=1 changes no name or size, so that only the bytes tell releases apart. CALM=1 kills nobody.
# KEEP=1 keeps the logs.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=bench/release-rig.sh
. bench/release-rig.sh
tree=${TREE:-$(go env GOROOT)} port=${PORT:-21400}
(($#)) || set -- before during after
work=$(mktemp -d)
finish() {
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	if [[ ${KEEP:-} ]]; then echo "The logs are in $work"; else rm -rf "$work"; fi
}
trap finish EXIT
go build -o "$work/" ./cmd/mete ./cmd/mete-lab
cd "$work"
chmod 755 .
mkdir releases vault seals out logs

make_releases "$tree" $#

cat >nginx.conf <<END
daemon off; pid nginx.pid; error_log logs/nginx; events {}
http {
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	log_format meter '\$body_bytes_sent \$status \$msec \$request \$http_range \$upstream_cache_status';
	proxy_cache_path cache keys_zone=all:20m;
	server { listen 127.0.0.1:$port; access_log logs/cache meter;
		location / { proxy_pass http://127.0.0.1:$((port + 13)); proxy_cache all; proxy_cache_lock on; proxy_cache_key \$uri; proxy_cache_valid 200 404 ${CACHE:-60}s; } }
	server { listen 127.0.0.1:$((port + 13)); access_log logs/vault meter; root vault; }
	server { listen 127.0.0.1:$((port + 14)); access_log logs/seals meter; root seals; }
	server { listen 127.0.0.1:$((port + 15)); access_log off; root releases; } # the liars know each release in advance
}
END
nginx -p "$work" -c nginx.conf -e logs/nginx &

for i in {1..12}; do echo "a$i 127.0.0.1:$((port + i)) here"; done | ./mete fleet init - --dir fleet &>logs/fleet
terms=(--fleet fleet/fleet.json --faults byzantine --json)
agents=()
start() {
	./mete agent "http://127.0.0.1:$port/" --seal "http://127.0.0.1:$((port + 14))/tree.seal" "${terms[@]}" \
		--key "fleet/keys/a$1.key" --listen "127.0.0.1:$((port + $1))" --out "out/a$1" &>>"logs/a$1" &
	agents[$1]=$!
}
crash() {
	local i=$((RANDOM % 9 + 1))
	kill -9 "${agents[i]}"
	wait "${agents[i]}" 2>/dev/null || true
	sleep 2
	start $i
	kills=$((kills + 1))
}

# The reader notes which release each agent shows, over and over.
touch seen
while sleep 0.1; do
	for i in {1..9}; do
		version=$(readlink -e "out/a$i/current") || continue
		echo "a$i $(grep -Po "^$(digest "$version") \K.*" digests || echo "MIX $version")" >>seen
	done
done &

# await kills an agent every few seconds, until all nine show release $1.
await() {
	until (($(awk -v r="$1" '{ at[$1] = $2 } END { for (a in at) n += at[a] == r; print n + 0 }' seen) == 9)); do
		if grep MIX seen || ((SECONDS > 900)); then echo "FAILED at release $1" && exit 1; fi
		[[ ${CALM:-} ]] || crash
		sleep 5
	done
}

r=0
for when in first "$@"; do
	rsync -anc --out-format='%i %l %n' releases/$r/ vault | sed -n 's/^>f[^ ]* //p' >changed
	bytes=$(awk '{ n += $1 } END { print n }' changed)
	lie $r
	SECONDS=0 kills=0
	if ((r == 0)); then
		rsync -a releases/0/ vault
		publish 0
		for i in {1..9}; do start "$i"; done
	else
		sed "s/^[0-9]* //; s/ /%20/g; s|.*|url = http://127.0.0.1:$port/&|" changed | curl -gsK - >/dev/null # the cache now has the old bytes
		truncate -s 0 logs/{cache,vault,seals}
		case $when in
		before) publish $r && sleep 10 ;;
		during) { sleep 15 && publish $r; } & ;;
		esac
		{
			rsync -ac --inplace --delete --bwlimit=$((bytes / 30000 + 1)) releases/$r/ vault
			[[ $when != after ]] || publish $r
		} &
	fi
	await $r
	kill -0 "$liars" # they must have lasted
	echo "release $r, seal $when: $(wc -l <changed) files of $bytes bytes changed, $kills kills, seen on all after $SECONDS s"
	for log in cache vault seals; do
		awk -v of="$bytes" '{ n += $1 } END { printf "  %-10s %6d requests %10d bytes %6.2f copies\n", FILENAME, NR, n, n / of }' logs/$log
		cp logs/$log logs/$log.$r
	done
	r=$((r + 1))
done
echo "$(wc -l <seen) whole copies were checked"
! grep MIX seen
