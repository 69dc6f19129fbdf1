#!/usr/bin/env bash
# Times 'mete publish' against rclone: a first copy of a tree, and a second after 1% of its files have changed.
#
#   bench/publish.sh METE FILES BYTES [TARGET]
#
# The tree has FILES files whose sizes are spread evenly between 1 and twice BYTES. TARGET is a folder (by default in $TMPDIR), or
# s3://BUCKET with the AWS_ variables set, AWS_ENDPOINT_URL among them. The two programs take turns, for $ROUNDS rounds (3), and the page cache
# is warm for both. Each round has $NIGHTS later copies (1), and ends with a check of the last release. TREE names a folder in which to keep the tree between runs.
set -euo pipefail
mete=$1 files=$2 bytes=$3
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
base=${4:-$work}/publish-bench-$$ tree=${TREE:-$work/tree}
export XDG_CACHE_HOME=$work/cache RCLONE_CONFIG=/dev/null RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_ENDPOINT=${AWS_ENDPOINT_URL:-} RCLONE_S3_NO_CHECK_BUCKET=true
rclone=(rclone --quiet --transfers 16 --checkers 16) # as many at once as mete has

# write SHARE gives that share of the files new bytes, and at least one.
write() {
	python3 - "$tree" "$files" "$bytes" "$1" <<'PYTHON'
import os, random, sys
top, files, size, share = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
for n in sorted(random.sample(range(files), max(int(files * share), 1))):
    folder = f"{top}/{n // 100000:02}/{n // 1000 % 100:02}"
    os.makedirs(folder, exist_ok=True)
    with open(f"{folder}/sample-{n:07}.dat", "wb") as f:
        left = 1 + (n * 2654435761 + size) % (2 * size)
        while left:
            left -= f.write(os.urandom(min(left, 1 << 24)))
PYTHON
}

timed() {
	local what=$1
	shift
	/usr/bin/time -f "$what: %e s, %U + %S s of processor, %M KB" "$@" >/dev/null
}

[[ -d $tree ]] || write 1
for round in $(seq "${ROUNDS:-3}"); do
	echo "round $round"
	target=$base-$round
	remote=${target/#s3:\/\//:s3:}
	timed "  first, mete publish" "$mete" publish "$tree" "$target/repo/" --as first
	timed "  first, rclone copy " "${rclone[@]}" copy "$tree" "$remote/copy"
	for night in $(seq "${NIGHTS:-1}"); do
		write 0.01
		timed "  later, mete publish" "$mete" publish "$tree" "$target/repo/" --as "night-$night"
		timed "  later, rclone sync " "${rclone[@]}" sync "$tree" "$remote/copy"
	done
	want=$(cd "$tree" && find . -type f -print0 | LC_ALL=C sort -z | xargs -0r b3sum | b3sum | cut -d' ' -f1)
	"$mete" release "$target/repo/" --json | grep -q "blake3:$want" || { echo "the release has another digest than the tree" && exit 1; }
	timed "  forget the first   " "$mete" release "$target/repo/" --forget first
	if [[ $target == s3://* ]]; then "${rclone[@]}" delete "$remote"; else rm -rf "$target"; fi
	rm -rf "$XDG_CACHE_HOME"
done
