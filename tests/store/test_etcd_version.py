"""A member runs only on the releases of etcd that have been tested."""

import pytest

from plas.deploy.member.etcd import check_etcd_version
from plas.runtime.config import ConfigError


def report_version(monkeypatch, version):
    output = f"etcd Version: {version}\nGit SHA: 0\n"
    monkeypatch.setattr("subprocess.check_output", lambda *_, **_options: output)


@pytest.mark.parametrize("version", ["3.3.27", "3.6.0", "3.7.0-rc.1"])
def test_untested_version_is_rejected(monkeypatch, version):
    report_version(monkeypatch, version)
    with pytest.raises(ConfigError, match=f"has version {version}"):
        check_etcd_version("etcd")


@pytest.mark.parametrize(("version", "expects_warning"), [("3.4.16", True), ("3.5.30", False)])
def test_tested_version_is_accepted(monkeypatch, caplog, version, expects_warning):
    report_version(monkeypatch, version)
    check_etcd_version("etcd")
    assert ("end of life" in caplog.text) == expects_warning
