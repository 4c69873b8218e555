"""The converter, against the libraries that it reads with."""

import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pandas as pd
import pydicom
import pytest
import wfdb
from PIL import Image
from pydicom.pixels import apply_modality_lut

import tallyboard
from tallyboard import patients

# Five real CT slices that come with pydicom.
SERIES = Path(pydicom.__file__).parent / "data/test_files/dicomdirtests/98892001/CT5N"


def converted(
    folder: Path, cells: dict[str, Any], masks: dict[str, str] | None = None, **channels: Any
) -> dict[str, Any]:
    inputs = [name for name in cells if name not in (masks or {})]
    patients.convert(pd.DataFrame([cells]), folder / "out", inputs, masks, channels=channels)
    row: Any = pd.read_csv(folder / "out/labels.csv", dtype=str, keep_default_na=False).iloc[0]
    return {name: np.load(folder / "out" / cell) if cell.endswith(".npy") else cell for name, cell in row.items()}


@pytest.mark.filterwarnings("ignore:rdrecord is deprecated")
def test_each_format_has_its_librarys_values(tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    volume = nibabel.Nifti1Image(random.normal(size=(4, 5, 6)), np.diag([1, 2, 3, 1]), dtype="int16")  # with a slope
    nibabel.save(volume, tmp_path / "volume.nii.gz")
    signal = random.normal(size=(50, 2))
    signal[7, 1] = np.nan
    wfdb.wrsamp("ecg_1", 500, ["mV"] * 2, ["I", "II"], signal, fmt=["16"] * 2, write_dir=str(tmp_path))
    deep = random.integers(0, 65536, (2, 3, 4), dtype=np.uint16)
    for i, view in enumerate(deep):
        Image.fromarray(view).save(tmp_path / f"{i}.png")
    cells = {
        "mr": tmp_path / "volume.nii.gz",
        "ct": SERIES,
        "ecg": tmp_path / "ecg_1.hea",
        "none": None,
        "words": [5, 9],
    }
    stay = pd.DataFrame({"pulse": [70, None], "ward": pd.array([None, 2], "Int64")})
    got = converted(
        tmp_path,
        cells | {"views": f"{tmp_path}/0.png | {tmp_path}/1.png", "stay": stay},
        ecg=["I", "II"],
        stay=["pulse", "ward"],
    )

    slices = sorted(map(pydicom.dcmread, SERIES.iterdir()), key=lambda s: s.ImagePositionPatient[2])
    np.testing.assert_array_equal(got["ct"], [apply_modality_lut(s.pixel_array, s) for s in slices])
    np.testing.assert_array_equal(got["mr"], nibabel.load(cells["mr"]).get_fdata().astype("float32"))
    np.testing.assert_array_equal(got["ecg"], wfdb.rdrecord(str(tmp_path / "ecg_1")).p_signal.astype("float32"))
    np.testing.assert_array_equal(got["views"], deep)
    np.testing.assert_array_equal(got["stay"], [[70, np.nan], [np.nan, 2]])
    assert got["none"] == "" and got["words"].tolist() == [5, 9] and got["ct"].min() < 0


def test_a_mask_is_turned_to_lie_on_its_series(tmp_path: Path) -> None:
    first = min(map(pydicom.dcmread, SERIES.iterdir()), key=lambda s: s.ImagePositionPatient[2])
    (x, y, z), step, ct = first.ImagePositionPatient, float(first.PixelSpacing[0]), patients.read(SERIES).values
    mask = (ct > np.median(ct)).astype("uint8")
    # As dcm2niix would have it: columns first, the rows flipped, and right and front counted as positive.
    affine = np.array([[-step, 0, 0, -x], [0, step, 0, -y - step * (first.Rows - 1)], [0, 0, 2.5, z], [0, 0, 0, 1]])
    nibabel.save(nibabel.Nifti1Image(mask.T[:, ::-1], affine), tmp_path / "mask.nii")
    got = converted(tmp_path, {"ct": SERIES, "lesion": tmp_path / "mask.nii"}, {"lesion": "ct"})
    assert np.array_equal(got["lesion"], mask) and got["lesion_spacing"] == f"2.5 {step} {step}"

    affine[2, 3] += 2.5
    nibabel.save(nibabel.Nifti1Image(mask.T[:, ::-1], affine), tmp_path / "mask.nii")
    with pytest.raises(tallyboard.SetupError, match="row 1, column lesion: its voxels are not where"):
        converted(tmp_path / "again", {"ct": SERIES, "lesion": tmp_path / "mask.nii"}, {"lesion": "ct"})


def test_every_bad_patient_is_listed_and_nothing_is_left(tmp_path: Path) -> None:
    for name in ("gap", "twice", "mixed"):
        shutil.copytree(SERIES, tmp_path / name)
    sorted((tmp_path / "gap").iterdir())[2].unlink()
    shutil.copy(next(SERIES.iterdir()), tmp_path / "twice/copy")
    shutil.copy(next((SERIES.parent / "CT2N").iterdir()), tmp_path / "mixed/other")
    (tmp_path / "cut.nii.gz").write_bytes(b"\x1f\x8b")
    (tmp_path / "table.csv").write_text(f"id,ct\n007,{SERIES}\n2,gap\n3,twice\n4,mixed\n5,cut.nii.gz\n6,absent\n")
    before = set(tmp_path.iterdir())
    command: list[Any] = [
        sys.executable,
        "-m",
        "tallyboard.patients",
        tmp_path / "table.csv",
        tmp_path / "out",
        "--inputs",
        "ct",
    ]
    lines = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()
    causes = ["5 of 6 patients", "unevenly", "unevenly", "has 2 series", "row 5, column ct", "no such file"]
    assert [cause in line for cause, line in zip(causes, lines, strict=True)] == [True] * 6
    assert set(tmp_path.iterdir()) == before

    (tmp_path / "table.csv").write_text(f"\ufeffid,ct,ward\r\n007,{SERIES},NA\r\n")
    subprocess.run(command, check=True)
    assert (tmp_path / "out/labels.csv").read_text() == "id,ct,ward\n007,1-0.npy,NA\n"


def test_a_table_is_read_as_a_spreadsheet_on_windows_saves_it(tmp_path: Path) -> None:
    (tmp_path / "ecgs").mkdir()
    wfdb.wrsamp("one", 500, ["mV"], ["I"], np.arange(9.0)[:, None], fmt=["16"], write_dir=str(tmp_path / "ecgs"))
    (tmp_path / "table.csv").write_text("id;ECG ;age\r\n007;ecgs\\one;50,5\r\n;;\r\n", encoding="utf-16")
    patients.convert(tmp_path / "table.csv", tmp_path / "out", ["ecg"], channels={"ecg": ["I"]})
    assert (tmp_path / "out/labels.csv").read_text() == "id,ecg,age,ecg_channels\n007,1-0.npy,50.5,I\n"
    np.testing.assert_allclose(np.load(tmp_path / "out/1-0.npy")[:, 0], range(9), atol=1e-3)

    # pandas would take the first column for an index, and move every other one to the left.
    (tmp_path / "table.csv").write_text("id,site,ecg\n007,north,ecgs/one.hea,\n")
    with pytest.raises(tallyboard.TallyboardError, match="it has 4, and the header has 3"):
        patients.convert(tmp_path / "table.csv", tmp_path / "again", ["ecg"])


def test_an_array_is_padded_as_a_hospital_pads_it() -> None:
    terms = {"shape": [3, 2, 4], "min_shape": [1, 2, 1]}
    padded, valid = patients.pad(np.full((2, 2, 1), 7), terms)
    assert valid.tolist() == [[1, 0, 0, 0], [1, 0, 0, 0], [0, 0, 0, 0]]
    assert padded.dtype == np.float32 and np.array_equal(padded, 7 * np.stack([valid, valid], axis=1))
    with pytest.raises(tallyboard.SetupError, match="must have from"):
        patients.pad(np.ones((4, 2, 1)), terms)


def test_a_cifti_file_is_refused_by_name(tmp_path: Path) -> None:
    axes = (nibabel.cifti2.SeriesAxis(0, 1, 2), nibabel.cifti2.ScalarAxis(["a", "b", "c"]))
    nibabel.save(nibabel.Cifti2Image(np.zeros((2, 3)), axes), tmp_path / "surface.nii")
    with pytest.raises(tallyboard.SetupError, match="Cifti2Image"):
        converted(tmp_path, {"scan": str(tmp_path / "surface.nii")})


def test_nothing_is_cast_to_a_number_in_silence(tmp_path: Path) -> None:
    hours = pd.Series(pd.to_timedelta([1, 2], unit="h"))
    dates = pd.Timestamp("2020-01-01") + hours
    others: list[Any] = [hours, dates, dates.dt.tz_localize("UTC"), hours.astype("category"), pd.Series(["1", "2"])]
    for column in others:
        for cell in column.to_numpy(), pd.DataFrame({"pulse": [70, 80], "time": column}):
            with pytest.raises(tallyboard.SetupError, match="must be an array of numbers"):
                converted(tmp_path, {"stay": cell}, stay=["pulse", "time"])
    gaps = {"list": [None, 2], "masked": np.ma.masked_equal([-999, 2], -999), "tuple": (pd.NA, 2)}
    for values in converted(tmp_path, gaps).values():
        np.testing.assert_array_equal(values, [np.nan, 2])
