import os
import platform

import pytest

from plas.runtime import huge_pages


@pytest.mark.parametrize(
    ("libc", "mode", "environment", "is_enabled"),
    [
        (("glibc", "2.36"), "always [madvise] never", {}, True),
        (("glibc", "2.36"), "always [madvise] never", {"PYTHONMALLOC": "pymalloc"}, False),
        (("glibc", "2.36"), "always madvise [never]", {}, False),
        (("glibc", "2.36"), None, {}, False),
        (("glibc", "2.4"), "always [madvise] never", {}, False),
        (("", ""), "always [madvise] never", {}, False),
    ],
)
def test_huge_pages_need_support_and_no_user_setting(
    tmp_path, monkeypatch, libc, mode, environment, is_enabled
):
    mode_path = tmp_path / "enabled"
    if mode is not None:
        mode_path.write_text(mode)
    with monkeypatch.context() as patch:
        patch.setattr(huge_pages, "HUGE_PAGE_MODE_PATH", mode_path)
        patch.setattr(platform, "libc_ver", lambda: libc)
        patch.setattr(os, "environ", environment)
        assert bool(huge_pages.build_huge_page_environment()) == is_enabled
