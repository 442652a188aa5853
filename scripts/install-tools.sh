#!/bin/sh
# Installs the programs that the tests run: scripts/install-tools.sh DIRECTORY
#
# The servers come from conda-forge if micromamba, mamba or conda is on PATH.
# Otherwise they come from Debian, and the tests of llama.cpp and of the Helm chart are skipped.
set -eu
mkdir -p "$1"
tools=$(cd "$1" && pwd)

debian_packages=""
require_program() { # PROGRAM DEBIAN_PACKAGE
    PATH="$PATH:/usr/sbin:/sbin" command -v "$1" >/dev/null || debian_packages="$debian_packages $2"
}
require_program chromium chromium
require_program git git
require_program haproxy haproxy
require_program ip iproute2
require_program mkfs.ext4 e2fsprogs
require_program nft nftables
require_program npm npm
require_program setpriv util-linux
require_program systemd-analyze systemd

conda=$(command -v micromamba || command -v mamba || command -v conda || true)
if [ -z "$conda" ]; then
    require_program etcd etcd-server
    require_program nginx nginx-light
    require_program prometheus prometheus
    ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || debian_packages="$debian_packages postgresql"
fi

if [ -n "$debian_packages" ]; then
    if ! command -v apt-get >/dev/null; then
        echo "install the equivalents of these Debian packages:$debian_packages" >&2
        exit 1
    fi
    sudo=$([ "$(id -u)" = 0 ] || echo sudo)
    $sudo apt-get update -qq
    # shellcheck disable=SC2086
    $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $debian_packages
fi

if [ -n "$conda" ]; then
    # `create` needs an empty directory, and this one can already hold SGLang.
    mkdir -p "$tools/conda-meta"
    touch "$tools/conda-meta/history"
    "$conda" install --yes --quiet --prefix "$tools" --override-channels --channel conda-forge \
        "postgresql=18" etcd "llama.cpp=*=cpu*" nginx prometheus kubernetes-helm
    rm -rf "$tools/oldest-postgres"
    "$conda" create --yes --quiet --prefix "$tools/oldest-postgres" --override-channels \
        --channel conda-forge "postgresql=15"
else
    mkdir -p "$tools/bin"
    ln -sf "$(find /usr/lib/postgresql -mindepth 2 -maxdepth 2 -name bin | sort -V | tail -n 1)"/* "$tools/bin"
    ln -sfn "$(find /usr/lib/postgresql -mindepth 1 -maxdepth 1 | sort -V | head -n 1)" "$tools/oldest-postgres"
fi

# conda-forge and Debian 12 have etcd 3.4, which is past its end of life. Debian 13 has 3.5.
# shellcheck disable=SC2016
if mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m 1 '/debian/$'); then (
    mkdir -p "$tools/etcd/lists/partial"
    cd "$tools/etcd"
    echo "deb $mirror trixie main" >sources.list
    set -- -qq -o Dir::Etc::sourcelist="$PWD/sources.list" -o Dir::Etc::sourceparts=/dev/null \
        -o Dir::State::lists="$PWD/lists" -o Dir::Cache="$PWD"
    apt-get "$@" update
    apt-get "$@" download etcd-server/trixie
    dpkg --extract etcd-server_*.deb .
    mv usr/bin/etcd "$tools/bin"
    rm -r "$tools/etcd"
) fi

# The agents pin their own versions of the SDKs, so they get their own environment.
python3 -m venv "$tools/agents"
"$tools/agents/bin/pip" install --quiet "mini-swe-agent==3.1.0" "litellm==1.116.0"
npm install --silent --global --prefix "$tools/agents" "@openai/codex@0.182.0"

"$(dirname "$0")/install-vllm.sh" "$tools/vllm"
