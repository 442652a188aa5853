#!/bin/sh
# Installs the programs that the tests run: scripts/install-tools.sh DIRECTORY
#
# The servers come from conda-forge if micromamba, mamba or conda is on PATH.
# Otherwise they come from Debian, and the llama.cpp test is skipped.
set -eu
mkdir -p "$1"
tools=$(cd "$1" && pwd)

debian_packages=""
require_program() { # PROGRAM DEBIAN_PACKAGE
    PATH="$PATH:/usr/sbin:/sbin" command -v "$1" >/dev/null || debian_packages="$debian_packages $2"
}
require_program chromium chromium
require_program git git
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
    if [ -d "$tools/conda-meta" ]; then action=install; else action=create && rm -rf "$tools"; fi
    "$conda" "$action" --yes --quiet --prefix "$tools" --override-channels --channel conda-forge \
        "postgresql=18" "etcd=3.4" "llama.cpp=*=cpu*" nginx prometheus
else
    mkdir -p "$tools/bin"
    ln -sf "$(find /usr/lib/postgresql -mindepth 2 -maxdepth 2 -name bin | sort -V | tail -n 1)"/* "$tools/bin"
fi

# The agents pin their own versions of the SDKs, so they get their own environment.
python3 -m venv "$tools/agents"
"$tools/agents/bin/pip" install --quiet "mini-swe-agent==3.1.0" "litellm==1.116.0"
npm install --silent --global --prefix "$tools/agents" "@openai/codex@0.182.0"

"$(dirname "$0")/install-vllm.sh" "$tools/vllm"
