#!/bin/sh
# Builds the static binary and the Debian package.
#
# Usage: [VERSION=1.2.3] [GOARCH=arm64] packaging/build.sh [OUTPUT_DIRECTORY]
# The default output directory is dist/. Only Go is required.
set -eu

nfpm=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.43.1
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
cd "$repository"

if [ -z "${VERSION:-}" ]; then
	VERSION=$(git describe --tags --match 'v[0-9]*' --exact-match 2>/dev/null ||
		TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format='0.0.0-%cd.g%h' 2>/dev/null ||
		echo 0.0.0)
fi
VERSION=${VERSION#v}
ARCHITECTURE=$(go env GOARCH)
export VERSION ARCHITECTURE

CGO_ENABLED=0 GOOS=linux go build -trimpath -o "$output_directory/holdfast" \
	-ldflags "-s -w -X github.com/nalora-cloud/holdfast/internal/buildinfo.version=v$VERSION" ./cmd/holdfast

# The remaining programs run on the build host.
unset GOOS GOARCH
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cp -R packaging docs examples CHANGELOG.md "$output_directory/holdfast" "$staging_directory"
for shell in bash zsh fish; do
	CGO_ENABLED=0 go run -trimpath ./cmd/holdfast completion "$shell" >"$staging_directory/completion.$shell"
done
GOBIN=$staging_directory go install "$nfpm"
cd "$staging_directory"
./nfpm package --config packaging/nfpm.yaml --packager deb --target "$output_directory"
