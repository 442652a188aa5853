"""A value that no message or command line can hold makes the configuration file invalid."""

import pytest

from plas.runtime.config import ConfigError, LocalSettings, load_settings


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"[limits]\nbody_bytes = {1 << 64}", "'limits' exceeds 64 bits"),
        (f"[tenants.a]\ntokens_per_minute = {1 << 63}", "'tenants' exceeds 64 bits"),
        (f"[postgres_parameters]\nwork_mem = {-1 << 64}", "exceeds 64 bits"),
        (f"[limits]\nbody_bytes = {'9' * 5000}", "digits"),
        ('[models."a\\u0000b"]', "'models' contains a NUL"),
        ('[models.a]\naliases = ["\\u0000"]', "'models' contains a NUL"),
        ("[policy.parameters]\na = nan", "`nan`"),
        (f"a = {'[' * 5000}{']' * 5000}", "nests too deeply"),
        (f"[{'a.' * 2000}a]", "nests too deeply"),
    ],
    ids=lambda value: value[:30],
)
def test_file_is_rejected(tmp_path, text, message):
    (path := tmp_path / "settings.toml").write_text(text)
    with pytest.raises(ConfigError, match=message):
        load_settings(path, LocalSettings)


def test_error_does_not_reveal_an_api_key(tmp_path):
    (path := tmp_path / "settings.toml").write_text('[auth.api_keys]\nsk-live = "\\u0000"')
    with pytest.raises(ConfigError) as caught:
        load_settings(path, LocalSettings)
    assert "sk-live" not in str(caught.value)
