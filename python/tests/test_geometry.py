"""A mask lands on its input's voxels or is refused, and a header's rounding moves no spacing."""

import itertools
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pandas as pd
import pytest
from PIL import Image
from pydicom import Dataset, FileMetaDataset, uid

import tallyboard
from tallyboard import patients

# A cube, so that no wrong turn shows in the shape. Its sides are slices, rows and columns.
LESION = np.random.default_rng(0).integers(0, 2, (4, 4, 4)).astype("uint8")
LPS = np.diag([-1.0, -1, 1, 1])


def dicom(path: str, pixels: Any, z: float | None = 0, kind: str = "MONOCHROME2", **tags: Any) -> None:
    file = Dataset()
    file.file_meta = FileMetaDataset()
    file.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian
    file.SOPClassUID, file.SeriesInstanceUID = uid.MRImageStorage, "1.2.3"
    file.set_pixel_data(np.ascontiguousarray(pixels), kind, 8)
    if z is not None:
        file.PixelSpacing, file.ImageOrientationPatient = [1, 1], [1, 0, 0, 0, 1, 0]
        file.ImagePositionPatient = [0, 0, z]
    for name, value in tags.items():
        setattr(file, name, value)
    Path(path).parent.mkdir(exist_ok=True)
    file.save_as(path, enforce_file_format=True)


def nifti(path: str, values: Any, affine: Any = LPS) -> None:
    nibabel.save(nibabel.Nifti1Image(values, affine), path)


def outlined(scan: Any, mask: Any, **stated: Any) -> tuple[Any, Any, str]:
    out = Path(f"out{len(list(Path().glob('out*')))}")
    patients.convert(pd.DataFrame([{"scan": scan, "mask": mask}]), out, ["scan"], {"mask": "scan"}, **stated)
    row = pd.read_csv(out / "labels.csv", keep_default_na=False).iloc[0]
    return row["scan"] and np.load(out / row["scan"]), np.load(out / row["mask"]), row.get("mask_spacing", "")


@pytest.fixture
def files() -> None:
    nifti("t1.nii", LESION.T)
    nifti("both.nii", np.stack([LESION.T] * 2, -1))
    nifti("fourth.nii", LESION.T[..., None])
    nibabel.save(nibabel.as_closest_canonical(nibabel.load("t1.nii")), "ras.nii")
    nifti("far.nii", LESION.T, LPS + 40 * np.eye(4, k=3))
    nifti("nowhere.nii", LESION.T, None)
    nifti("plane.nii", LESION[0].T)
    nifti("flipped.nii", LESION[0].T[::-1], np.diag([1.0, -1, 1, 1]) - 3 * np.eye(4, k=3))
    nifti("thin.nii", LESION[:1].T)
    for z, pixels in enumerate(LESION):
        dicom(f"series/{z}", pixels, z)
        Image.fromarray(pixels).save(f"{z}.png")
    dicom("frames.dcm", LESION)
    dicom("xray.dcm", LESION[0], None)
    tags = Image.Exif()
    tags[0x0112] = 6
    Image.fromarray(LESION[0]).save("tagged.png", exif=tags)
    np.save("bare.npy", LESION)


SLICES, PICTURES = "series/0|series/1|series/2|series/3", "0.png|1.png|2.png|3.png"
VOLUMES = ["t1.nii", "ras.nii", "fourth.nii", "series", SLICES, "series/3|series/2|series/1|series/0"]
PLANES = ["plane.nii", "flipped.nii", "thin.nii", "series/0"]


@pytest.mark.usefixtures("files")
def test_each_mask_lies_on_each_input_or_is_refused() -> None:
    placed = {
        *itertools.product([*VOLUMES, "both.nii", "t1.nii|t1.nii", "t1.nii|ras.nii"], VOLUMES),
        *itertools.product([*PLANES, "plane.nii|plane.nii"], PLANES),
        *itertools.product(["series/0", "xray.dcm", "0.png", "0.png|0.png"], ["series/0", "xray.dcm", "0.png"]),
        *itertools.product([SLICES, PICTURES], repeat=2),
        *((name, name) for name in ("far.nii", "nowhere.nii", "tagged.png")),
    }
    # Pictures go with files in the order in which both are named, and one picture may outline several channels.
    unknowable = {(VOLUMES[-1], PICTURES), (PICTURES, VOLUMES[-1]), (PICTURES, "series/0")}
    unknowable |= set(itertools.product([PICTURES, "bare.npy"], ["xray.dcm", "0.png"]))
    masks = [*VOLUMES, *PLANES, "far.nii", "nowhere.nii", "frames.dcm", "xray.dcm", "0.png", "tagged.png", PICTURES]
    scans = [*masks, "both.nii", "t1.nii|t1.nii", "t1.nii|ras.nii", "t1.nii|far.nii", "plane.nii|plane.nii"]
    for scan, mask in itertools.product([*scans, "0.png|0.png", "bare.npy", ""], masks):
        if (scan, mask) in placed:
            values, labels, _ = outlined(scan, mask)
            assert values.shape[-labels.ndim :] == labels.shape and np.all(values == labels), (scan, mask)
        elif (scan, mask) not in unknowable:
            with pytest.raises(tallyboard.SetupError, match="column mask"):
                outlined(scan, mask)
                pytest.fail(f"{mask} was put on {scan}")


@pytest.mark.usefixtures("files")
def test_a_mask_is_turned_back_from_all_48_orientations() -> None:
    for order, signs in itertools.product(itertools.permutations(range(3)), itertools.product([1, -1], repeat=3)):
        nibabel.save(nibabel.load("t1.nii").as_reoriented(np.column_stack([order, signs])), "mask.nii")
        values, labels, spacing = outlined("series|series", "mask.nii")
        assert np.all(values == labels) and spacing == "1.0 1.0 1.0"


@pytest.mark.parametrize("decimals", [2, 4, 6])
@pytest.mark.parametrize("gap", [3, 1.25, 0.625, 2 / 3])
def test_rounded_positions_move_no_spacing(gap: float, decimals: int) -> None:
    for degrees in (0, 5, 8, 11, 14, 17):
        sine, cosine = np.sin(np.radians(degrees)), np.cos(np.radians(degrees))
        for z in range(12):
            place = np.round([-16, -20.1234 - gap * z * sine, 7.4321 + gap * z * cosine], decimals).tolist()
            facing = np.round([1, 0, 0, 0, cosine, sine], 4).tolist()
            dicom(f"series/{z}", LESION[0], ImagePositionPatient=place, ImageOrientationPatient=facing)
        assert patients.read("series").spacing == (gap, 1, 1)
    nifti("scan.nii", LESION, np.diag([1.2, 0.8, gap * (1 + 2e-6), 1]))
    assert patients.read("scan.nii").spacing == (1.2, 0.8, gap)


@pytest.mark.usefixtures("files")
def test_a_bare_array_lies_on_a_file_only_if_that_is_stated() -> None:
    """F466. This one has its slices first, as SimpleITK has them."""
    for scan, mask in [("t1.nii", "bare.npy"), ("frames.dcm", LESION), (PICTURES, [*LESION[:3], "3.png"])]:
        with pytest.raises(tallyboard.SetupError, match=r'say so with aligned=\["mask"\]'):
            outlined(scan, mask)
    for scan, mask, _ in outlined("t1.nii", LESION.T, aligned=["mask"]), outlined("bare.npy", LESION):
        assert np.array_equal(scan, mask)


def test_an_rtstruct_is_refused_with_the_way_to_convert_it(files: None) -> None:
    dicom("outlines.dcm", LESION[0], Modality="RTSTRUCT")
    with pytest.raises(tallyboard.SetupError, match=r"row 1, column mask: an RTSTRUCT file .* plastimatch convert"):
        outlined("series", "outlines.dcm")
