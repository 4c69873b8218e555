"""Runs the tallyboard program, and turns its failures into exceptions."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from tallyboard import errors

VARIABLE = "TALLYBOARD_PROGRAM"

# By the reasons in docs/reference/api.md. Any other reason is a plain refusal.
_ERRORS: dict[str | None, type[errors.TallyboardError]] = {
    None: errors.TallyboardError,
    "usage": errors.SetupError,
    "setup": errors.SetupError,
    "unreachable": errors.Unreachable,
    "bad_receipt": errors.BadReceipt,
    "bad_model": errors.BadModel,
    "not_allowed": errors.NotAllowed,
    "not_found": errors.NotFound,
    "not_open": errors.NotOpen,
    "closed": errors.NotOpen,
    "quota": errors.QuotaExceeded,
    "set_aside": errors.SetAside,
    "budget": errors.BudgetSpent,
}


def find() -> str:
    """Returns the program that the variable names, or the one in this package, or one on the PATH."""
    if named := os.environ.get(VARIABLE):
        if found := shutil.which(named):
            return found
        raise errors.SetupError(f"{VARIABLE} is {named}, which is no program; correct it, or unset it")
    for folder in [str(Path(__file__).parent / "bin"), *os.get_exec_path()]:
        if (found := shutil.which("tallyboard", path=folder)) and not _is_script(found):
            return found
    raise errors.SetupError(f"cannot find the tallyboard program; run `make build`, and set {VARIABLE} to its path")


def _is_script(path: str) -> bool:
    """This package's own command has the same name, and would run itself for ever."""
    with open(path, "rb") as file:
        return file.read(2) == b"#!"


def run(arguments: Sequence[str], progress: Callable[[str], None] | None = None, timeout: float | None = None) -> Any:
    """Returns a command's result, and passes its notes to progress as they come. It may raise TimeoutError."""
    return json.loads(output(arguments, progress, timeout))


def output(
    arguments: Sequence[str],
    progress: Callable[[str], None] | None = None,
    timeout: float | None = None,
    secret: bytes = b"",
) -> bytes:
    """Returns what a command wrote to stdout. A secret goes to its stdin, since any user can read its arguments."""
    with tempfile.TemporaryFile() as stdin, tempfile.TemporaryFile() as stdout:
        stdin.write(secret)
        stdin.seek(0)
        command = [find(), "--json", *arguments]
        env = {"TALLYBOARD_PYTHON": sys.executable, **os.environ}  # which runs a trial where there is no sandbox
        _hide_proxy(command, env)
        try:
            process = subprocess.Popen(command, stdin=stdin, stdout=stdout, stderr=subprocess.PIPE, env=env)
        except (OSError, ValueError) as error:  # such as a title that is too long, or holds a byte of zero
            raise errors.SetupError(f"cannot run the tallyboard program with these arguments: {error}") from None
        timer = threading.Timer(min(timeout or 0, threading.TIMEOUT_MAX), process.kill)
        with process:
            try:
                if timeout is not None:
                    timer.start()
                complaint = _relay(process, progress)
                process.wait()
            finally:
                timer.cancel()
                process.kill()  # after Ctrl-C, say
        stdout.seek(0)
        result = stdout.read()
    if process.returncode == 0:
        return result
    if timeout is not None and process.returncode == -9:
        raise TimeoutError
    raise _error(result, complaint or f"the tallyboard program ended with status {process.returncode}; try again")


def _hide_proxy(command: list[str], env: dict[str, str]) -> None:
    """Moves a proxy with a password from the arguments, which any user of the machine can read, to the environment."""
    for i, word in enumerate(command):
        if word == "--":
            return
        if word.startswith("--proxy=") and "@" in word:
            command[i], env["TALLYBOARD_PROXY"] = "--proxy=env", word.removeprefix("--proxy=")


def _relay(process: subprocess.Popen[bytes], progress: Callable[[str], None] | None) -> str:
    """Passes on notes and warnings, and returns the error that follows them, if there is one."""
    assert process.stderr
    for raw in process.stderr:
        line = raw.decode(errors="replace")
        if line.startswith("tallyboard: "):
            return (line.removeprefix("tallyboard: ") + process.stderr.read().decode(errors="replace")).strip()
        if line.startswith("warning: "):
            warn(line.removeprefix("warning: ").strip())
        elif progress:
            progress(line.strip())
    return ""


def warn(message: str) -> None:
    warnings.warn(message, errors.TallyboardWarning, stacklevel=2)


def _error(result: bytes, complaint: str) -> errors.TallyboardError:
    try:
        failure = json.loads(result)
        return _ERRORS.get(failure.get("reason"), errors.Refused)(failure["error"])
    except (ValueError, KeyError, AttributeError):
        return errors.TallyboardError(complaint)
