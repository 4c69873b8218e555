"""Patients with a scan and a mask of it, models that draw masks, and each patient's scores worked out in the clear, from MONAI's definitions."""
import os
from collections.abc import Callable

import numpy as np
import onnx

from forms import Form, Layers, graph_of, store, with_columns, write_text

REGIONS = {"whole": ([1, 2, 4], 2), "core": ([4], 1)}  # each one's labels and tolerance
FIGURES = ["dice", "surface_dice", "hd95"]
CAP, STEPS = 6, 10_000
SCANS = 150  # which the patients share. In the first, no model finds the tumour.


def random_scan(rng: np.random.Generator, hidden: bool) -> dict:
    """Shells of the labels 1, 2 and 4 about a point, which may be at the edge, and of which any may be missing. Inner ones are brighter."""
    sides = rng.integers([2, 5, 5], [6, 9, 10])
    depth = rng.uniform(-0.5, 4) + 4 * hidden - np.linalg.norm(np.moveaxis(np.indices(sides), 0, -1) - rng.uniform(0, sides - 1), axis=-1)
    level = np.clip(np.ceil(depth), 0, 3).astype(int)
    values = level * 40 + rng.normal(0, rng.choice([2, 8, 14]), sides).round().astype(int)
    return {"values": (values * (not hidden)).tolist(), "truth": np.array([0, 1, 2, 4])[level].tolist(), "spacing": rng.choice([0.5, 1, 1, 1.25, 2.5], 3).tolist()}


def cuts_of(model: dict) -> np.ndarray:
    """The brightness from which a model gives each label."""
    return np.array([20.5, 60.5, 100.5]) + np.random.default_rng(model["seed"]).integers(-18, 19, 3)


def output_of(model: dict) -> str:
    """Which of the three forms of challenges.md it has. The first two fail in one voxel where the first feature is under -80."""
    return ["labels", "scores", "regions"][model["seed"] % 3]


class Scans(Form):
    def __init__(self, seed: int):
        rng = np.random.default_rng(seed)
        self.scans = [random_scan(rng, hidden=number == 0) for number in range(SCANS)]

    def settings(self) -> list[str]:
        return ['features = ["f0", "f1", "f2", "f3", "f4", "f5"]', 'inputs = [{ name = "scan", shape = [1, 5, 8, 9], min_shape = [1, 2, 5, 5] }]', 'stall = "60s"']

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        os.makedirs(folder)
        table["scan"] = [0 if row % 100 == 99 else int(rng.integers(1, SCANS)) for row in range(len(table["x"]))]
        cells = [(store(folder, f"scan-{number}", np.array([scan["values"]], "i2")), store(folder, f"mask-{number}", np.array(scan["truth"], "u1", order="CF"[number % 2])),
                  " ".join(map(str, scan["spacing"]))) for number, scan in enumerate(self.scans)]
        columns = dict(zip(["scan", "tumour", "tumour_spacing"], zip(*(cells[number] for number in table["scan"]))))
        write_text(f"{folder}/labels.csv", with_columns(csv(), columns, features=6))
        return ""

    def first_layers(self, model: dict) -> Layers:
        cuts = cuts_of(model).reshape(1, 3, 1, 1, 1)
        on_bright_padding = "x = Identity (features)    lit = Where (scan_valid, scan, bright)"  # so it draws there too, which must count for nothing
        spoilt = """
            lead = Slice (features, i0, i1, i1)    low = Less (lead, limit)    own = Where (scan_valid, scan, limit)
            peak = ReduceMax (own)    at_peak = GreaterOrEqual (scan, peak)    spoil = And (low, at_peak)"""
        steps = {"labels": spoilt + """
                    over = Greater (lit, cuts)    rises = Where (over, steps, none)    sound = ReduceSum (rises, i1)    drawn = Where (spoil, three, sound)
                    tumour = Cast <to = 7> (drawn)""",
                 "scores": spoilt + """
                    sloped = Mul (lit, slopes)    sound = Sub (sloped, offsets)    under = Where (spoil, limit, none)    root_or_nan = Sqrt (under)
                    tumour = Add (sound, root_or_nan)""",
                 "regions": " tumour = Greater (lit, outer_cuts)"}[output_of(model)]
        return "float[1, 1, 5, 8, 9] scan, bool[1, 5, 8, 9] scan_valid, float[1, 6] features", on_bright_padding + steps, dict(
            bright=200.0, i0=[0], i1=[1], limit=-80.0, none=0.0, three=3.0, cuts=cuts, outer_cuts=cuts[:, ::2], steps=np.reshape([1.0, 1, 2], cuts.shape),
            slopes=np.arange(4.0).reshape(1, 4, 1, 1, 1), offsets=np.append(0, cuts.cumsum()).reshape(1, 4, 1, 1, 1))

    def onnx_file(self, model: dict, on_features: bytes) -> bytes:
        whole = onnx.load_from_string(super().onnx_file(model, on_features))
        kind = {"labels": "int64[1, 1", "scores": "float[1, 4", "regions": "bool[1, 2"}[output_of(model)]
        whole.graph.output.extend(graph_of(self.first_layers(model), f"{kind}, D, H, W] tumour").graph.output)
        return whole.SerializeToString()


def surface(region: np.ndarray, spacing: list) -> np.ndarray:
    """The places of the voxels that have a face on the outside."""
    padded = np.pad(region, 1)
    inside = np.all([np.roll(padded, step, axis) for axis in range(3) for step in (-1, 1)], axis=0)
    return np.argwhere(padded & ~inside) * spacing


def scores(drawn: np.ndarray, true: np.ndarray, spacing: list, tolerance: float) -> list[float]:
    """Dice, surface Dice and HD95."""
    if not (drawn.any() and true.any()):
        return [0, 0, CAP] if drawn.any() or true.any() else [1, 1, 0]
    apart = np.linalg.norm(surface(drawn, spacing)[:, None] - surface(true, spacing), axis=-1)
    there, back = apart.min(1), apart.min(0)
    return [2 * (drawn & true).sum() / (drawn.sum() + true.sum()), np.mean(np.append(there, back) <= tolerance), min(CAP, max(np.percentile(there, 95), np.percentile(back, 95)))]


def integers(model: dict, scans: list[dict], region: str, records: dict) -> np.ndarray:
    """Each patient's three scores in steps, rounded against the model."""
    labels, tolerance = REGIONS[region]
    cut = cuts_of(model)[0 if region == "whole" else 2]
    values = np.array([scores(np.array(scan["values"]) > cut, np.isin(scan["truth"], labels), scan["spacing"], tolerance) for scan in scans])[records["scan"]]
    if output_of(model) != "regions":
        values[records["x"][:, 0] < -80] = [0, 0, CAP]
    return np.column_stack([np.floor(values[:, :2] * STEPS + 2 ** -20), np.ceil(values[:, 2] / CAP * STEPS - 2 ** -20)])
