# Paths are relative to the staging directory of build.sh.
name: holdfast
arch: ${ARCHITECTURE}
platform: linux
version: ${VERSION}
section: net
priority: optional
maintainer: Holdfast maintainers <holdfast@example.invalid>
homepage: https://github.com/nalora-cloud/holdfast
description: |-
  Replicated network controller and hypervisor agent
  Holdfast keeps virtual switches programmed when controllers fail. A failover
  writes nothing to a switch except real intent changes.
depends: [passwd, init-system-helpers]
recommends: [logrotate]
suggests: [openvswitch-switch]
umask: 0o022
contents:
  - {src: holdfast, dst: /usr/bin/holdfast, file_info: {mode: 0755}}
  - {src: packaging/systemd/, dst: /lib/systemd/system/}
  - {src: packaging/config/controller.yaml, dst: /etc/holdfast/controller.yaml, type: config|noreplace}
  - {src: packaging/config/agent.yaml, dst: /etc/holdfast/agent.yaml, type: config|noreplace}
  - {src: packaging/config/logrotate.conf, dst: /etc/logrotate.d/holdfast, type: config|noreplace}
  - {src: packaging/config/client.yaml, dst: /usr/share/doc/holdfast/examples/client.yaml}
  - {src: packaging/alerts.yaml, dst: /usr/share/doc/holdfast/examples/alerts.yaml}
  - {src: examples/intent.yaml, dst: /usr/share/doc/holdfast/examples/intent.yaml}
  - {src: CHANGELOG.md, dst: /usr/share/doc/holdfast/CHANGELOG.md}
  - {src: docs/*.md, dst: /usr/share/doc/holdfast/}
  - {src: docs/internals/*.md, dst: /usr/share/doc/holdfast/internals/}
  - {dst: /etc/holdfast/pki, type: dir}
  - {src: completion.bash, dst: /usr/share/bash-completion/completions/holdfast}
  - {src: completion.zsh, dst: /usr/share/zsh/vendor-completions/_holdfast}
  - {src: completion.fish, dst: /usr/share/fish/vendor_completions.d/holdfast.fish}
scripts:
  postinstall: packaging/scripts/postinstall.sh
  preremove: packaging/scripts/preremove.sh
  postremove: packaging/scripts/postremove.sh
