"""The tallyboard command, for those who have only this package."""

import os
import sys

from tallyboard import _program
from tallyboard.errors import SetupError


def main() -> None:
    try:
        program = _program.find()
    except SetupError as error:
        sys.exit(f"tallyboard: {error}")
    os.execv(program, ["tallyboard", *sys.argv[1:]])


if __name__ == "__main__":
    main()
