#!/bin/sh
# Installs SGLang for a CPU in a new virtual environment: scripts/install-sglang.sh DIRECTORY
#
# The result takes 7 GB, and runs the chat model in DIRECTORY/model on PyTorch's own operators.
# docs/sglang.md has the command that starts it.
set -eu
version=1.0.2
python3 -m venv "$1"
pip="$1/bin/pip install --quiet --disable-pip-version-check --no-cache-dir --no-warn-conflicts"
packages=$("$1/bin/python" -c "import sysconfig; print(sysconfig.get_path('purelib'))")

gpu_requirements='cuda-|flashinfer|humming|nvidia-(cutlass|mathdx)|nvshmem|quack|sgl-(deep-|fa3|flash)|sglang-kernel|tilelang'
unused_requirements='datasets|modelscope|outlines|py-spy'
$pip --no-deps "sglang==$version"
sed -n '/extra ==/d; s/^Requires-Dist: //p' "$packages/sglang-$version.dist-info/METADATA" |
    grep -vE "^(torch|$gpu_requirements|$unused_requirements)" >"$1/requirements.txt"
$pip --requirement "$1/requirements.txt" "torch==2.14.1" "torchvision==0.29.1" dill

# SGLang imports its compiled kernels even if it calls none of them.
cat >"$packages/sgl_kernel.py" <<'PYTHON'
def __getattr__(name):
    def raise_error(*_arguments, **_options):
        raise NotImplementedError(f"the kernel {name} is not part of this installation")

    if name.startswith("__"):
        raise AttributeError(name)
    return raise_error
PYTHON

HF_HUB_DISABLE_TELEMETRY=1 "$1/bin/python" "$(dirname "$0")/small_model.py" "$1/model"
