"""A DICOM SEG mask lands on its series' voxels with the labels that are stated, or is refused."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pydicom
import pytest
from pydicom.data import get_testdata_file

import tallyboard
from tallyboard import patients

highdicom = pytest.importorskip("highdicom")  # which make test-today has

MASK = np.zeros((7, 128, 128), np.uint8)
MASK[1:3, 40:60, 50:57], MASK[4, 10:13, 90:120] = 1, 2  # with empty slices at both ends, and between
LABELS = {"mask": {"lesion": 4, "node": 1}}
AXIAL, OBLIQUE = [1, 0, 0, 0, 1, 0], [0, 0.6, 0.8, -1, 0, 0]


def series(folder: str, orientation: Any = AXIAL, gap: float = 5, shift: float = 0, count: int = 7) -> list[Any]:
    Path(folder).mkdir()
    slices, normal = [], np.cross(orientation[:3], orientation[3:])
    for i in range(count):
        one = pydicom.dcmread(get_testdata_file("CT_small.dcm"))
        one.ImageOrientationPatient, one.SliceThickness, one.SpacingBetweenSlices = orientation, gap, gap
        one.ImagePositionPatient = list(((i * gap + shift) * normal + [-158, -179, 12]).round(4))
        one.SOPInstanceUID = one.file_meta.MediaStorageSOPInstanceUID = highdicom.UID()
        one.save_as(f"{folder}/{count - i}.dcm")
        slices.append(one)
    return slices


def save(slices: list[Any], mask: Any, kind: str = "BINARY", names: Any = ("lesion", "node")) -> str:
    tissue = pydicom.sr.codedict.codes.SCT.Tissue
    about = [highdicom.seg.SegmentDescription(i + 1, name, tissue, tissue, "MANUAL") for i, name in enumerate(names)]
    ids = highdicom.UID(), 2, highdicom.UID(), 1
    highdicom.seg.Segmentation(slices, mask, kind, about, *ids, "none", "none", "1", "1").save_as("seg.dcm")
    return "seg.dcm"


def converted(scan: str, mask: str, segments: Any = LABELS) -> Any:
    table = pd.DataFrame([{"scan": scan, "mask": mask}])
    patients.convert(table, "out", ["scan"], {"mask": "scan"}, segments=segments)
    return np.load(Path("out", pd.read_csv("out/labels.csv")["mask"][0]))


@pytest.mark.parametrize("orientation", [AXIAL, OBLIQUE])
@pytest.mark.parametrize("kind", ["BINARY", "FRACTIONAL", "LABELMAP"])
@pytest.mark.parametrize("kept", [slice(None), slice(4, 5), slice(0)])
def test_segments_land_on_their_voxels(orientation: Any, kind: str, kept: slice) -> None:
    mask = np.zeros_like(MASK)
    mask[kept] = MASK[kept]
    assert np.array_equal(converted("ct", save(series("ct", orientation), mask, kind)), np.array([0, 4, 1])[mask])
    assert pd.read_csv("out/labels.csv").mask_spacing[0] == "5.0 0.661468 0.661468"


def test_names_decide_and_not_numbers() -> None:
    save(series("ct"), MASK, names=["node", "a lesion"])
    Path("table.csv").write_text("scan,mask\nct,seg.dcm\n")
    stated = ["--inputs", "scan", "--mask", "mask=scan", "--segment", "mask", "node", "0", "--segment", "mask"]
    command = [sys.executable, "-m", "tallyboard.patients", "table.csv", "out", *stated, "a lesion", "3"]
    subprocess.run(command, check=True)
    assert np.array_equal(np.load("out/1-1.npy"), 3 * (MASK == 2))


def test_a_mask_of_one_image() -> None:
    (image,) = series("ct", count=1)
    assert np.array_equal(converted("ct/1.dcm", save([image], MASK[1:2])), 4 * MASK[1])


@pytest.mark.parametrize(
    "other", [{"shift": 2.5}, {"shift": 10}, {"gap": 2.5, "count": 14}, {"gap": 10}, {"orientation": OBLIQUE}]
)
def test_a_mask_of_another_series_is_refused(other: Any) -> None:
    series("other", **other)
    with pytest.raises(tallyboard.SetupError, match="row 1, column mask: its voxels are not where its input's are"):
        converted("other", save(series("ct"), MASK))


def test_what_a_file_leaves_open_is_refused() -> None:
    slices, nested = series("ct"), np.stack([MASK == 1, MASK > 0], -1)
    with pytest.raises(tallyboard.SetupError, match="--segment mask 'node' 1"):
        converted("ct", save(slices, MASK), {"mask": {"lesion": 1}})
    with pytest.raises(tallyboard.SetupError, match="'node' overlaps"):
        converted("ct", save(slices, nested))
    with pytest.raises(tallyboard.SetupError, match="fractions"):
        converted("ct", save(slices, nested / 2, "FRACTIONAL"))
    assert np.array_equal(converted("ct", save(slices, nested), {"mask": {"lesion": 1, "node": 0}}), MASK == 1)
