"""Keeps coverage.md in step with the list of promises."""
import re
from pathlib import Path


def numbers(page: Path) -> set[str]:
    """Those in the first column of its tables."""
    cells = re.findall(r"(?m)^\| ([\d*, ]+) \|", page.read_text().partition("## Promises that were replaced")[0])
    return set(re.findall(r"\d+", " ".join(cells)))


def unsorted(checkout: Path) -> list[str]:
    return sorted(numbers(checkout / "docs/promises.md") - numbers(Path(__file__).with_suffix(".md")), key=int)
