#!/bin/sh
# Installs vLLM without its GPU libraries in a new virtual environment: scripts/install-vllm.sh DIRECTORY
#
# The result runs vLLM's API server, scheduler and prefix cache on the simulated platform of
# plas.bench.simulated_vllm. It cannot run a model.
set -eu
version=0.33.0
python3 -m venv "$1"
pip="$1/bin/pip install --quiet --disable-pip-version-check --no-warn-conflicts"

$pip --no-deps "vllm==$version" "xgrammar==0.2.8"
# vLLM lists its platform-independent requirements first, and those for CUDA from numba on.
sed -n 's/^Requires-Dist: //p' "$1"/lib/python*/site-packages/"vllm-$version.dist-info/METADATA" |
    sed '/^numba/,$d' | grep -vE '^(xgrammar|opencv|mistral_common)' >"$1/requirements.txt"
$pip --requirement "$1/requirements.txt" "torch==2.13.0" "apache-tvm-ffi==0.1.11" "numba==0.65.0" \
    "transformers==5.20.2" "mistral_common==1.13.2" xxhash
