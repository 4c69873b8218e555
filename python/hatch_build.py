"""Builds the Go programs, and puts them in the wheel with their runtime."""

import os
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BundleProgram(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if version == "editable":
            return  # it finds the program on the PATH
        repository = Path(self.root).parent
        if missing := [tool for tool in ("go", "make", "cc") if not shutil.which(tool)]:
            raise RuntimeError(
                f"building the tallyboard program takes {', '.join(missing)}. Install that, "
                "or ask your consortium for the wheel that `make wheel` builds, which needs none of them."
            )
        # pip's PYTHONPATH would hide pip itself, with which make fetches ONNX Runtime.
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        subprocess.run(["make", "build"], cwd=repository, env=environment, check=True)
        for name in ("tallyboard", "tallyboard-hospital", "tallyboard-member", "tallyboard-lab", "lib"):
            build_data["force_include"][str(repository / "bin" / name)] = f"tallyboard/bin/{name}"
        build_data["force_include"][str(repository / "LICENSE")] = "tallyboard/LICENSE"
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
