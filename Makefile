# Each target installs what it needs: Python packages in .venv, programs in .tools.

PYTHON ?= python3
JOBS ?= $(shell $(PYTHON) -c "import os; print(max(2, len(os.sched_getaffinity(0)) // 3))")
PIP_INSTALL = .venv/bin/python -m pip install --quiet --constraint requirements.lock

export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(CURDIR)/.tools/agents/bin:$(PATH)

.PHONY: demo test test-oldest-postgres test-sglang test-kubernetes lint format install tools sglang lock

demo: install
	.venv/bin/plas demo

test: .venv/.dev-installed tools
	.venv/bin/pytest --numprocesses $(JOBS) --dist worksteal --durations 10 --ignore tests/sglang $(PYTEST_ARGUMENTS)

# The tests of a user's own PostgreSQL, on the oldest version that docs/store.md supports.
test-oldest-postgres: .venv/.dev-installed tools
	PATH="$(CURDIR)/.tools/oldest-postgres/bin:$$PATH" .venv/bin/pytest --numprocesses $(JOBS) --dist worksteal \
		$$(grep -lwE 'postgres(_url)?' tests/store/test_*.py | grep -v member) $(PYTEST_ARGUMENTS)

test-sglang: .venv/.dev-installed sglang
	.venv/bin/pytest tests/sglang $(PYTEST_ARGUMENTS)

# It uses the cluster of the current kubeconfig, and the kubectl and helm on PATH.
test-kubernetes: .venv/.dev-installed
	$(if $(IMAGE),,$(error set IMAGE to the REPOSITORY:TAG of an image built from deploy/Containerfile))
	.venv/bin/python -m tests.kubernetes $(IMAGE) $(KUBERNETES_ARGUMENTS)

lint: .venv/.dev-installed
	.venv/bin/ruff format --check .
	.venv/bin/ruff check .
	.venv/bin/mypy
	.venv/bin/lint-imports --no-cache

format: .venv/.dev-installed
	.venv/bin/ruff check --fix-only .
	.venv/bin/ruff format .

install: .venv/.installed

tools: .tools/.installed

sglang: .tools/sglang/.installed

lock:
	$(PYTHON) -m venv --clear build/lock
	build/lock/bin/python -m pip install --quiet --editable ".[kubernetes,otel,postgres,dev]"
	echo "# Written by \`make lock\`." > requirements.lock
	build/lock/bin/python -m pip freeze --exclude-editable >> requirements.lock

.venv/pyvenv.cfg:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml requirements.lock | .venv/pyvenv.cfg
	$(PIP_INSTALL) --editable .
	touch $@

.venv/.dev-installed: pyproject.toml requirements.lock | .venv/pyvenv.cfg
	$(PIP_INSTALL) --editable ".[kubernetes,otel,postgres,dev]"
	touch $@ .venv/.installed

.tools/.installed: scripts/install-tools.sh scripts/install-vllm.sh | .venv/pyvenv.cfg
	scripts/install-tools.sh .tools
	touch $@

.tools/sglang/.installed: scripts/install-sglang.sh scripts/small_model.py
	rm -rf .tools/sglang
	scripts/install-sglang.sh .tools/sglang
	touch $@
