# The deb and the rpm. release.sh runs nfpm in an unpacked archive, so paths are relative to that.
name: mete
version: ${PACKAGE_VERSION}
version_schema: none
arch: ${PACKAGE_ARCH}
section: net
maintainer: The mete authors
description: Copy a dataset to a whole fleet, reading it from its source about once
license: MIT
rpm: {buildhost: localhost}
contents:
  - {src: mete, dst: /usr/bin/mete}
  - {src: completions/mete.bash, dst: /usr/share/bash-completion/completions/mete}
  - {src: completions/mete.fish, dst: /usr/share/fish/vendor_completions.d/mete.fish}
  - {src: completions/mete.zsh, dst: /usr/share/zsh/vendor-completions/_mete, packager: deb}
  - {src: completions/mete.zsh, dst: /usr/share/zsh/site-functions/_mete, packager: rpm}
  - {src: deploy/mete.service, dst: /usr/lib/systemd/system/mete.service}
  - {dst: /usr/share/doc/mete, type: dir}
  - {src: LICENSE, dst: /usr/share/doc/mete/LICENSE}
  - {src: README.md, dst: /usr/share/doc/mete/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/mete/CHANGELOG.md}
  - {src: docs, dst: /usr/share/doc/mete/docs, type: tree}
  - {src: deploy, dst: /usr/share/doc/mete/deploy, type: tree}
