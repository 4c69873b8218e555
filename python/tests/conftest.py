import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import lightgbm
import pytest

from consortium import Consortium, patients, running

# A score with a proof of inference is that of an integer model, and these tests compare with floats.
AS_FLOATS = 'inference = "off"\n'


@pytest.fixture(scope="session", autouse=True)
def own_settings(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keeps the developer's profiles and variables out."""
    home = tmp_path_factory.mktemp("home")
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("TALLYBOARD_") and name != "TALLYBOARD_PROGRAM"]:
            patch.delenv(name)
        patch.setenv("TALLYBOARD_STATE", str(home))
        patch.setenv("TALLYBOARD_PROFILES", str(home / "profiles.toml"))
        patch.setenv("TALLYBOARD_CHALLENGE", "trial")
        yield


@pytest.fixture(scope="session", autouse=True)
def one_thread() -> Iterator[None]:
    """Fails any fit of LightGBM that takes every core, since its threads spin for minutes if those are busy."""
    start = lightgbm.Booster.__init__

    def checked(self: lightgbm.Booster, params: Any = None, train_set: Any = None, *args: Any, **options: Any) -> None:
        if train_set is not None:
            assert 1 in [params.get(name) for name in ("num_threads", "nthread", "n_jobs")], "give LightGBM n_jobs=1"
        start(self, params, train_set, *args, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(lightgbm.Booster, "__init__", checked)
        yield


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def one_day() -> None:
    """Waits for midnight UTC if that is near, since quotas start again then."""
    if (left := -time.time() % 86_400) < 300:
        time.sleep(left + 1)


@pytest.fixture(scope="session")
def two(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    """Its classes are not in alphabetical order, as a library would have them."""
    with running(tmp_path_factory.mktemp("two"), patients(4000, 2, 1), ["well", "ill"], AS_FLOATS, members=4) as up:
        yield up


@pytest.fixture(scope="session")
def three(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    with running(tmp_path_factory.mktemp("three"), patients(4000, 3, 1), ["low", "medium", "high"], AS_FLOATS) as up:
        yield up
