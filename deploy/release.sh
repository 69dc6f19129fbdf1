#!/usr/bin/env bash
# Builds a release into dist/: an archive for each platform, a deb, an rpm and an OCI image for each
# Linux platform, and their checksums. The Linux programs are static. One commit always gives the same
# bytes, except that the image holds this machine's CA certificates, or those in SSL_CERT_FILE.
# Needs Go, git, GNU tar and umoci, but neither root nor a container daemon.
#
#   deploy/release.sh [VERSION [OS/ARCH...]]
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

nfpm=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
version=${1:-$(git describe --tags --match 'v*' --always --dirty)}
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
certificates=${SSL_CERT_FILE:-/etc/ssl/certs/ca-certificates.crt}
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export SOURCE_DATE_EPOCH

die() { echo "release.sh: $*" >&2 && exit 2; }

# pack FOLDER NAME... writes a tar whose order, owners, modes and dates are fixed.
pack() {
	tar -C "$1" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$SOURCE_DATE_EPOCH" -c "${@:2}"
}

# package_version spells the version so that dpkg and rpm sort v1.2.0-rc1 before v1.2.0, and
# the commit v1.2.0-3-gabc1234 after it. Anything that is no release number sorts before all releases.
package_version() {
	sed -E '/^v?[0-9]+\./! s/^/0~/; s/^v//; s/-([0-9]+)-g/+\1.g/; s/-/~/g' <<<"$version"
}

# gather_documents fills $work/common. The journal is not shipped, so links to it become plain text.
gather_documents() {
	mkdir -p "$work/common/completions"
	git ls-files -z LICENSE README.md CHANGELOG.md docs deploy ':!deploy/*release.sh' ':!deploy/nfpm.yaml' |
		xargs -0 cp --parents -t "$work/common"
	chmod -R u=rwX,go=rX "$work/common"
	find "$work/common" -name '*.md' -exec sed -zEi \
		"s#\[([^][]*)\]\((\.\./)*(journal/[^)]*)\)#\1 (\`\3\` in the source)#g" {} +
	for shell in bash zsh fish; do
		go run ./cmd/mete completion "$shell" >"$work/common/completions/mete.$shell"
	done
}

# build_packages NAME ARCH
build_packages() (
	cd "$work/$1"
	for kind in deb rpm; do
		PACKAGE_VERSION=$(package_version) PACKAGE_ARCH=$2 "$work/nfpm" package -f "$work/nfpm.yaml" -p $kind -t "$work/out/$1.$kind" >/dev/null
	done
)

# build_image NAME ARCH makes an OCI archive, laid out as deploy/Dockerfile lays out its image.
build_image() {
	local root=$work/$1.root layout=$work/$1.oci
	local image=$layout:${version//+/-} created
	created=$(date -ud "@$SOURCE_DATE_EPOCH" +%FT%TZ)
	install -D "$work/$1/mete" "$root/mete"
	install -D -m 644 LICENSE "$root/LICENSE"
	install -D -m 644 "$certificates" "$root/etc/ssl/certs/ca-certificates.crt"
	pack "$root" LICENSE etc mete >"$root.tar"
	umoci init --layout "$layout"
	umoci new --image "$image"
	umoci raw add-layer --history.created "$created" --image "$image" "$root.tar"
	umoci config --no-history --image "$image" --os linux --architecture "$2" --config.entrypoint /mete \
		--created "$created" --config.label "org.opencontainers.image.version=$version"
	umoci gc --layout "$layout"
	pack "$layout" oci-layout index.json blobs >"$work/out/$1.oci.tar"
}

[[ $version =~ ^[A-Za-z0-9]+([.+-][A-Za-z0-9]+)*$ ]] || die "'$version' is not a version; write it as v1.2.0 or v1.2.0-rc1"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
if [[ ${platforms[*]} == *linux/* ]]; then
	command -v umoci >/dev/null || die "the image needs umoci; install the package of that name"
	[[ -r $certificates ]] || die "the image needs CA certificates; name their file in SSL_CERT_FILE"
	CGO_ENABLED=0 GOBIN=$work go install "$nfpm"
	cp deploy/nfpm.yaml "$work"
fi
mkdir -p dist "$work/out"
gather_documents

for platform in "${platforms[@]}"; do
	os=${platform%/*} arch=${platform#*/}
	name=mete-$version-$os-$arch
	cp -r "$work/common" "$work/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch \
		go build -trimpath -ldflags "-s -w -X mete/internal/cli.release=$version" -o "$work/$name/mete" ./cmd/mete
	find "$work/$name" -exec touch -d "@$SOURCE_DATE_EPOCH" {} +
	pack "$work" "$name" | gzip -n >"$work/out/$name.tar.gz"
	if [[ $os == linux ]]; then
		build_packages "$name" "$arch"
		build_image "$name" "$arch"
	fi
done
cp "$work"/out/* dist
(cd "$work/out" && sha256sum -- *) | tee "dist/mete-$version-SHA256SUMS"
