from pathlib import Path

import pytest

import tallyboard
from tallyboard import _program

PROXY = "http://svc:Winter27@127.0.0.1:1"


def test_a_proxys_password_is_in_no_repr_and_no_argument(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert "Winter27" not in repr(tallyboard.Client(proxy=PROXY))
    echo = tmp_path / "echo"
    echo.write_text('#!/bin/sh\necho "$@" "|" "$TALLYBOARD_PROXY"\n')
    echo.chmod(0o700)
    monkeypatch.setenv(_program.VARIABLE, str(echo))
    assert _program.output(["status", f"--proxy={PROXY}"]).decode() == f"--json status --proxy=env | {PROXY}\n"


def test_the_program_takes_that_proxy(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLYBOARD_PROFILES", str(tmp_path / "profiles.toml"))
    assert b"Winter27" not in _program.output(["profile", "set", "work", f"--proxy={PROXY}"])
    assert PROXY in (tmp_path / "profiles.toml").read_text()
