#!/usr/bin/env bash
# Builds a release into dist/: an archive for each platform, and their checksums.
# The Linux programs are static. Needs Go, git and GNU tar.
#
#   deploy/release.sh [VERSION [OS/ARCH...]]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --match 'v*' --always --dirty)}
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p dist "$work/completions"
for shell in bash zsh fish; do
	go run ./cmd/mete completion "$shell" >"$work/completions/mete.$shell"
done

archives=()
for platform in "${platforms[@]}"; do
	name=mete-$version-${platform/\//-}
	mkdir "$work/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -trimpath -ldflags "-s -w -X mete/internal/cli.release=$version" -o "$work/$name/mete" ./cmd/mete
	cp -r LICENSE README.md docs journal deploy "$work/completions" "$work/$name"
	# With the order, owners, modes and dates fixed, one commit always gives the same bytes.
	tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX \
		--mtime="@$(git log -1 --format=%ct)" -c "$name" | gzip -n >"dist/$name.tar.gz"
	archives+=("$name.tar.gz")
done
cd dist
sha256sum "${archives[@]}" | tee "mete-$version-SHA256SUMS"
