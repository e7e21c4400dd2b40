#!/usr/bin/env bash
# Writes release archives and their checksums to OUTPUT_DIRECTORY.
# Usage: deploy/release.sh [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail

output_directory=$(realpath -m "${1:-dist}")
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64)
cd "$(dirname "$0")/.."
version=$(git describe --tags --match 'v*' --always)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

for platform in "${platforms[@]}"; do
  name=livedge-$version-${platform/\//-}
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -buildvcs=true -o "$staging_directory/$name/livedge" ./cmd/livedge
  cp -r LICENSE README.md CHANGELOG.md api deploy docs scenarios "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
done
cd "$output_directory"
sha256sum livedge-"$version"-*.tar.gz >SHA256SUMS
