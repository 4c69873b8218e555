"""Synthetic brains with tumours, as NIfTI files in BraTS's layout."""

from pathlib import Path

import nibabel
import numpy as np
import pandas as pd

SEQUENCES = ["t1", "t1ce", "t2", "flair"]
LABELS = np.array([0, 1, 2, 4], np.uint8)
# How bright each sequence shows healthy brain, necrosis, oedema and enhancing tumour.
BRIGHTNESS = np.array([[110, 70, 95, 100], [110, 70, 100, 170], [90, 170, 140, 115], [90, 120, 150, 125]], np.float32)


def patient(random: np.random.Generator, sides: tuple[int, ...]) -> tuple[np.ndarray, np.ndarray]:
    """Returns four sequences, and each voxel's place in LABELS. One tumour in eight does not enhance."""
    axes = np.meshgrid(*(np.linspace(-1, 1, side, dtype=np.float32) for side in sides), indexing="ij", sparse=True)
    centre, radii, waves = random.uniform(-0.35, 0.35, 3), random.uniform(0.25, 0.5, 3), random.uniform(3, 9, 3)
    depth = np.sqrt(sum(((x - c) / r) ** 2 for x, c, r in zip(axes, centre, radii, strict=True)))
    depth = depth + 0.08 * sum(np.sin(wave * x) for x, wave in zip(axes, waves, strict=True))
    brain = sum(x**2 for x in axes) < 0.85
    tissue = np.select([depth < 0.35, depth < 0.65, depth < 1], [1, 3 if random.random() < 7 / 8 else 1, 2]) * brain
    noise = random.uniform(10, 35) * random.standard_normal((4, *sides), np.float32)
    return ((BRIGHTNESS[:, tissue] * random.uniform(0.85, 1.15) + noise).clip(0, 255) * brain).astype(np.int16), tissue


def write_site(folder: Path, seed: int, patients: int, sides: tuple[int, ...]) -> Path:
    """Writes a site's files, and returns the table that names them. Its scanner has a spacing of its own."""
    random, rows = np.random.default_rng(seed), []
    affine = np.diag([*np.array([240, 240, 155]) / sides * random.choice([0.9, 1, 1.1], 3), 1])
    folder.mkdir(parents=True)
    for number in range(patients):
        scans, tissue = patient(random, sides)
        rows.append({"id": f"{seed}-{number}"})
        for name, values in zip([*SEQUENCES, "tumour"], [*scans, LABELS[tissue]], strict=True):
            rows[-1][name] = f"{number}_{name}.nii.gz"
            nibabel.save(nibabel.Nifti1Image(values, affine), folder / rows[-1][name])
    pd.DataFrame(rows).to_csv(folder / "patients.csv", index=False)
    return folder / "patients.csv"
