#!/usr/bin/env bash
# Twelve agents under --keep 1, of which three are followers, follow the releases of a real tree beside three liars, while
# agents are killed. Jobs of another user hold each version for three more releases, by 'mete run' or by flock, and read it
# over and over. It fails if "current" is ever anything but a whole release, if a job's files change or vanish, or if an
# agent keeps a version that nobody holds. It wants root, nginx, rsync, setpriv and openssl, and room in TMPDIR for 75 copies of the tree.
#
#     bench/holds.sh [RELEASES]     how many releases follow the first; 10 by default
#
# TREE is the tree, PORT the first of 20 free ports, and METE a program to use in place of this checkout's. KEEP=1 keeps the logs.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=bench/release-rig.sh
. bench/release-rig.sh
tree=${TREE:-$(go env GOROOT)/src/crypto} port=${PORT:-21500} last=${1:-10}
umask 022
export SHARED=1
work=$(mktemp -d)
finish() {
	touch "$work/over"
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	if [[ ${KEEP:-} ]]; then echo "The logs are in $work"; else rm -rf "$work"; fi
}
trap finish EXIT
fail() { echo "FAILED: $*" && exit 1; }
go build -o "$work/" ./cmd/mete ./cmd/mete-lab
[[ ! ${METE:-} ]] || cp "$METE" "$work/mete"
cd "$work"
chmod 755 .
mkdir releases vault seals out logs holders ended
make_releases "$tree" "$last"

cat >nginx.conf <<END
daemon off; pid nginx.pid; error_log logs/nginx; events {}
http {
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp; access_log off;
	server { listen 127.0.0.1:$port; root vault; }
	server { listen 127.0.0.1:$((port + 14)); root seals; }
	server { listen 127.0.0.1:$((port + 15)); root releases; }
}
END
nginx -p "$work" -c nginx.conf -e logs/nginx &

for i in {1..12}; do echo "a$i 127.0.0.1:$((port + i)) here"; done | ./mete fleet init - --dir fleet &>logs/fleet
(umask 077 && ./mete fleet secret >join.secret)
./mete fleet trust --secret join.secret --dir fleet &>>logs/fleet
terms=(--fleet fleet/fleet.json --faults byzantine --json)
nodes=({1..9} {16..18}) agents=()
start() {
	local proof=(--key "fleet/keys/a$1.key") links=false
	(($1 < 16)) || proof=(--secret join.secret)
	(($1 % 2)) || links=true
	XDG_STATE_HOME=$work/state ./mete agent "http://127.0.0.1:$port/" --seal "http://127.0.0.1:$((port + 14))/tree.seal" "${terms[@]}" "${proof[@]}" \
		--keep 1 --hard-links=$links --every 5s --listen "127.0.0.1:$((port + $1))" --out "out/a$1" &>>"logs/a$1" &
	agents[$1]=$!
}
crash() {
	local i=${nodes[RANDOM % ${#nodes[@]}]}
	kill -9 "${agents[i]}"
	wait "${agents[i]}" 2>/dev/null || true
	sleep 0.5
	start "$i"
	kills=$((kills + 1))
}

# A job prints the release that it finds in its version, until release $1 has come, and once more after that.
cat >job <<END
#!/usr/bin/env bash
$(declare -f digest)
look() { grep -Po "^\$(digest "\$METE_PATH") \K.*" digests || echo "LOST \$METE_PATH"; }
until [[ -e reached.\$1 || -e over ]]; do look && sleep 3; done
look
END
chmod 755 job
as_nobody=(setpriv --reuid 65534 --regid 65534 --clear-groups)
holders=()
hold() { # node, release
	local version
	version=$(readlink -e "out/a$1/current")
	if (($1 % 3)); then
		"${as_nobody[@]}" ./mete run "out/a$1" -- ./job $(($2 + 3)) &>"holders/$2.a$1" && touch "ended/$2.a$1" &
	else
		METE_PATH=$version "${as_nobody[@]}" flock -s "$version" ./job $(($2 + 3)) &>"holders/$2.a$1" && touch "ended/$2.a$1" &
	fi
	holders+=($!)
	until [[ -s holders/$2.a$1 ]]; do sleep 0.05; done
}

# The reader notes which release each agent shows, over and over. It races with each switch and pruning.
touch seen reached.at-once
while sleep 0.1; do
	for i in "${nodes[@]}"; do
		[[ ! -L out/a$i/current ]] || echo "a$i $("${as_nobody[@]}" ./mete run "out/a$i" -- ./job at-once 2>&1 || echo LOST)" >>seen
	done
done &
reader=$!

kills=0
for ((r = 0; r <= last; r++)); do
	lie $r
	SECONDS=0
	rsync -ac --delete releases/$r/ vault
	publish $r
	((r > 0)) || for i in "${nodes[@]}"; do start "$i"; done
	until (($(awk -v r="$r" '{ at[$1] = $2 } END { for (a in at) n += at[a] == r; print n + 0 }' seen) == ${#nodes[@]})); do
		! grep -r LOST seen holders || fail "a copy is wrong, or a job has lost a file, at release $r"
		((SECONDS < 600)) || fail "release $r has not arrived"
		sleep "$((RANDOM % 4)).$((RANDOM % 10))"
		crash
	done
	kill -0 "$liars" # they must have lasted
	touch reached.$r
	for i in "${nodes[@]}"; do (((i + r) % 2)) || hold "$i" $r; done
	echo "release $r: seen on all after $SECONDS s, $kills kills so far"
done

touch over
kill $reader
wait "${holders[@]}" 2>/dev/null || true # bash forgets the status of a job whose process ID has been used again
[[ $(ls ended) == "$(ls holders)" ]] || fail "a job has failed"
! grep LOST seen || fail "a copy was wrong"
for log in holders/*; do [[ $(sort -u "$log").a${log##*.a} == "${log#*/}" ]] || fail "$log saw $(sort -u "$log")"; done
SECONDS=0
for i in "${nodes[@]}"; do
	until kept=("out/a$i/versions/"*) && ((${#kept[@]} == 1)); do ((SECONDS < 120)) || fail "a$i still keeps ${kept[*]}" && sleep 1; done
done
echo "PASSED: $(wc -l <seen) looks at current, and $(cat holders/* | wc -l) reads by ${#holders[@]} jobs, each found a whole release; $kills kills"
