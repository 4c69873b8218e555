"""Trains a 3-D U-Net, has 32 hospitals score it with noise, and then holds a score with exact counts against MONAI."""

import argparse
import shutil
import tempfile
import time
import warnings
from pathlib import Path

import nibabel
import numpy as np
import onnxruntime  # type: ignore[import-untyped]
import pandas as pd
import torch

import tallyboard
from tallyboard import patients

from gliomas import LABELS, SEQUENCES, patient, write_site
from rehearsal import rehearsal

torch.jit.interface = lambda kind: kind  # one of MONAI 1.6's networks names this, which PyTorch 2.16 has dropped
import monai  # noqa: E402

FULL, COARSE = (240, 240, 155), (40, 40, 26)
REGIONS = {"whole": [1, 2, 4], "core": [1, 4], "enhancing": [4]}
TOLERANCE, CAP, STEPS = 6, 100, 10_000
RANGES = pd.Series({"dice": 1, "surface_dice": 1, "hd95": CAP})


class Network(torch.nn.Module):  # type: ignore[misc]
    """It takes the inputs by name, as they are stored, and gives a score for each label at each voxel."""

    def __init__(self) -> None:
        super().__init__()
        self.unet = monai.networks.nets.UNet(3, len(SEQUENCES), len(LABELS), (16, 32, 64), (2, 2), num_res_units=1)

    def forward(self, t1: torch.Tensor, t1ce: torch.Tensor, t2: torch.Tensor, flair: torch.Tensor) -> torch.Tensor:
        scans, slices = torch.stack([t1, t1ce, t2, flair], dim=1) / 100, t1.shape[-1]
        return self.unet(torch.nn.functional.pad(scans, (0, -slices % 4)))[..., :slices]


def train(steps: int) -> Network:
    """A short training leaves enough mistakes for the comparison to mean something."""
    torch.manual_seed(0)
    network, random, loss = Network(), np.random.default_rng(0), monai.losses.DiceCELoss(to_onehot_y=True, softmax=True)
    optimiser = torch.optim.Adam(network.parameters(), 1e-2)
    for _ in range(steps):
        scans, tissues = map(np.stack, zip(*(patient(random, COARSE) for _ in range(2)), strict=True))
        optimiser.zero_grad()
        loss(network(*torch.tensor(scans).float().unbind(1)), torch.tensor(tissues)[:, None]).backward()
        optimiser.step()
    network.eval()
    return network


def by_monai(model: Path, table: Path) -> list[pd.DataFrame]:
    """Returns each patient's scores by region, from the NIfTI files themselves."""
    # The file is what is scored. PyTorch normalises a large volume more precisely, and labels a few voxels otherwise.
    options = onnxruntime.SessionOptions()
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
    options.intra_op_num_threads = 1
    session, scores = onnxruntime.InferenceSession(model, options), []
    for _, row in pd.read_csv(table).iterrows():
        *scans, mask = (nibabel.load(table.parent / row[name]) for name in [*SEQUENCES, "tumour"])
        given = {name: scan.get_fdata(dtype=np.float32)[None] for name, scan in zip(SEQUENCES, scans, strict=True)}
        drawn = LABELS[session.run(None, given)[0][0].argmax(0)]
        both = [torch.tensor(np.stack([np.isin(m, r) for r in REGIONS.values()]))[None] for m in (drawn, mask.dataobj)]
        how = {"include_background": True, "spacing": list(map(float, mask.header.get_zooms()))}
        # MONAI has no distance to an empty mask. A region that both lack is perfect, and one that one lacks is worst.
        own = {
            "dice": monai.metrics.compute_dice(*both, ignore_empty=False),
            "surface_dice": monai.metrics.compute_surface_dice(*both, [TOLERANCE] * 3, **how).nan_to_num(1),
            "hd95": monai.metrics.compute_hausdorff_distance(*both, percentile=95, **how).nan_to_num(0).clamp(max=CAP),
        }
        scores.append(pd.DataFrame({name: values[0].double() for name, values in own.items()}, list(REGIONS)))
    return scores


def lay_out(folder: Path, sites: int, total: int, sides: tuple[int, ...]) -> list[Path]:
    """Makes each site's files, and converts them as its hospital would. A few sites have most of the patients."""
    shares = 1 / np.arange(1, sites + 1)
    sizes = 1 + np.random.default_rng(0).multinomial(total - sites, shares / shares.sum())
    tables = [write_site(folder / f"nifti/{site}", site, size, sides) for site, size in enumerate(sizes, 1)]
    for site, table in enumerate(tables, 1):
        patients.convert(table, folder / f"records/site{site}", SEQUENCES, masks={"tumour": "t1"})
    terms = Path(__file__).with_name("challenge.toml").read_text().replace(str(list(FULL)), str(list(sides)))
    if sides == FULL:  # a public sample has 4 MiB at most
        terms = terms.replace('sample = "sample.zip"', "")
    else:
        patients.convert(write_site(folder / "nifti/0", 0, 10, sides), folder / "sample", SEQUENCES, {"tumour": "t1"})
        shutil.make_archive(str(folder / "sample"), "zip", folder / "sample")
    (folder / "terms.toml").write_text(terms)
    return tables


def submit(folder: Path, *, exact: bool) -> tallyboard.Score:
    with rehearsal(folder, folder / "terms.toml", exact=exact) as team:
        began = time.monotonic()
        score = team.submit(folder / "unet.onnx", "tumours", title="3-D U-Net", receipt=folder / f"{exact}.receipt")
        print(f"{score}\nThat took {time.monotonic() - began:.0f} s.\n", flush=True)
        return score


def by_region(score: tallyboard.Score) -> pd.DataFrame:
    return pd.DataFrame([score.tables[f"tumour={region}"].metrics for region in REGIONS], list(REGIONS))[RANGES.index]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full-size", action="store_true", help="score 10 patients of 240 x 240 x 155, at 5 sites")
    sites, total, sides = (5, 10, FULL) if parser.parse_args().full_size else (32, 2625, COARSE)
    warnings.filterwarnings("ignore", module="monai")
    print("Training, and making the hospitals' records, which takes a few minutes.", flush=True)
    network = train(200)
    with tempfile.TemporaryDirectory() as name:
        folder, example = Path(name), tuple(torch.zeros(1, *sides) for _ in SEQUENCES)
        torch.onnx.export(network, example, folder / "unet.onnx", external_data=False, verbose=False)
        tables = lay_out(folder, sites, total, sides)
        noisy = submit(folder, exact=False) if sides == COARSE else None  # noise would swamp 10 patients
        exact = submit(folder, exact=True)
        expected = (
            pd.concat(own for table in tables for own in by_monai(folder / "unet.onnx", table)).groupby(level=0).mean()
        )

    # Each patient's score is rounded to a step, and MONAI's to 32 bits.
    steps = (by_region(exact) - expected).abs() / RANGES * STEPS
    print(f"Published, with exact counts:\n{by_region(exact)}\nMONAI:\n{expected.loc[list(REGIONS)]}")
    print(f"They differ by at most {steps.to_numpy().max():.2f} of a step.")
    assert (exact.records, len(exact.hospitals)) == (total, sites) and (steps < 1.01).all(axis=None)
    if noisy:
        print(f"With noise:\n{by_region(noisy)}")
        assert noisy.privacy.kind == "noisy" and ((by_region(noisy) - expected).abs() < 0.04 * RANGES).all(axis=None)


if __name__ == "__main__":
    main()
