#!/usr/bin/env bash
# Unpacks the archive, the deb, the rpm and the image that release.sh built for this machine, outside
# the checkout, and copies a folder with the program in each. Needs dpkg-deb, rpm2archive and umoci.
#
#   deploy/try-release.sh VERSION
set -euo pipefail
version=${1:?give the version that release.sh built}
dist=$(realpath "$(dirname "$0")/../dist")
name=mete-$version-linux-$(go env GOARCH)
(cd "$dist" && sha256sum --quiet -c "mete-$version-SHA256SUMS")

work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$work"' EXIT
cd "$work"
mkdir archive rpm
tar -xf "$dist/$name.tar.gz" -C archive --strip-components 1
dpkg-deb -x "$dist/$name.deb" deb
rpm2archive - <"$dist/$name.rpm" | tar -xz -C rpm
mkdir layout && tar -xf "$dist/$name.oci.tar" -C layout
umoci unpack --rootless --image "layout:${version//+/-}" image
if find . -name journal | grep . || grep -rIE '\]\([./]*journal/' .; then
	echo "The release holds the journal, or links to it." >&2
	exit 1
fi

mkfifo ready
archive/mete vault archive/docs --listen 127.0.0.1:0 >ready &
read -r url <ready
for program in archive/mete deb/usr/bin/mete rpm/usr/bin/mete image/rootfs/mete; do
	copy=copy-${program%%/*}
	$program version | grep -qF "mete $version "
	$program get "$url" --out "$copy" --timeout 2m
	diff -r archive/docs "$copy"
	echo "$program works"
done
