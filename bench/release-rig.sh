# shellcheck shell=bash disable=SC2154
# releases.sh and holds.sh share these functions. They run in a folder that has mete, mete-lab, releases/, seals/ and logs/.
# The caller sets port and terms, and serves releases/ to the liars at port + 15.

# digest hashes a tree's names, bytes, links and modes. With SHARED set it ignores write bits and change times, which a new hard link alters.
digest() { tar -C "$1" -c --sort=name --mtime=@0 --owner=:0 --group=:0 --numeric-owner --hard-dereference ${SHARED:+--mode=a-w --warning=no-file-changed} . | openssl sha256 -r | cut -c-32; }

# change makes release $1 of the one before. Edited files keep their mtimes, and so their ETags.
change() (
	cp -a "releases/$(($1 - 1))" "releases/$1"
	cd "releases/$1" || exit
	every() { find . -type f -size +1 | sort | awk -v n="$1" -v at="$2" 'NR % n == at'; }
	{ every 50 "$1" && find . -type f -printf '%s %p\n' | sort -rn | sed -n "$1s/^[0-9]* //p"; } | while read -r f; do
		tr a-y b-z <"$f" >../edited
		touch -r "$f" ../edited
		cat ../edited >"$f"
		touch -r ../edited "$f"
	done
	[[ ! ${SAME_SIZE:-} ]] || return 0
	every 100 $((10 + $1)) | while read -r f; do sed -i "1i release $1" "$f"; done
	every 200 $((20 + $1)) | xargs -rd '\n' rm
	every 200 $((30 + $1)) | xargs -rd '\n' chmod 755
	mkdir -m 705 "new $1" "new $1/empty"
	head -c 3M /dev/urandom >"new $1/.hidden"
	ln -sfn "new $1" newest
)

# make_releases makes releases 0 to $2 of the tree $1, with their seals, and lists their digests.
make_releases() {
	local r
	cp -R "$1/." releases/0
	chmod -R u+w,go=u-w releases/0
	for ((r = 0; r <= $2; r++)); do
		((r == 0)) || change $r
		./mete seal --from releases/$r --out releases/$r.seal --peers 12 2>>logs/seal
		echo "$(digest releases/$r) $r" >>digests
	done
}

# lie restarts the liars on release $1. None of them serves a true piece, which would flatter the meter.
lie() {
	if [[ ${liars:-} ]]; then kill "$liars" && { wait "$liars" || true; }; fi
	./mete-lab adversary "http://127.0.0.1:$((port + 15))/$1/" --seal "releases/$1.seal" "${terms[@]}" --key fleet/keys/a10.key --out "liars$1" &>"logs/liars$1" <<END &
{"AmongAgents": true, "Liars": [{"Key": "fleet/keys/a10.key", "Listen": "127.0.0.1:$((port + 10))", "Attacks": ["forge-all"]},
	{"Key": "fleet/keys/a11.key", "Listen": "127.0.0.1:$((port + 11))", "Attacks": ["wrong-bytes", "accuse"]},
	{"Key": "fleet/keys/a12.key", "Listen": "127.0.0.1:$((port + 12))", "Attacks": ["withhold"]}]}
END
	liars=$!
	until grep -qsx ready "logs/liars$1"; do kill -0 $liars && sleep 0.2 || exit 1; done
}
publish() { cp "releases/$1.seal" seals/next && mv seals/next seals/tree.seal; }
