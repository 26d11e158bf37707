# shellcheck shell=bash
# Installs the tools that the lanes need: Debian's packages system-wide, and the others under bin.

readonly lint_version=2.15.0
export PATH="$PWD/bin:$PATH:$PWD/bin/valkey/bin:$PWD/bin/s3/bin:$PWD/bin/prometheus/bin"

install_debian_packages() {
	local packages=() as_root=()
	command -v redis-cli >/dev/null || packages+=(redis-tools)
	command -v chromium >/dev/null || packages+=(chromium)
	command -v spin >/dev/null || packages+=(spin)
	[[ -x /usr/sbin/mkfs.ext4 ]] || packages+=(e2fsprogs)
	[[ -x /usr/sbin/mkfs.xfs ]] || packages+=(xfsprogs)
	[[ -x /usr/sbin/losetup ]] || packages+=(mount)
	((${#packages[@]} > 0)) || return 0
	((EUID == 0)) || as_root=(sudo)
	"${as_root[@]}" apt-get update -qq &&
		"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${packages[@]}"
}

# install_conda_package installs package into bin/directory, unless program is on PATH.
install_conda_package() {
	local program=$1 directory=$2 package=$3
	command -v "$program" >/dev/null || micromamba create --quiet --yes --prefix "$PWD/bin/$directory" --channel conda-forge "$package"
}

install_linter() {
	[[ $(golangci-lint version --short 2>/dev/null) == "$lint_version" ]] ||
		GOBIN="$PWD/bin" go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$lint_version"
}
