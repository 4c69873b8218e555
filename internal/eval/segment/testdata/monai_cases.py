"""Prints masks with MONAI's scores of them, a case on each line: python monai_cases.py [CASES [SEED]] | gzip -9n > monai.jsonl.gz"""

import base64
import json
import sys
import warnings

import numpy as np
import torch
from scipy.ndimage import gaussian_filter

torch.jit.interface = lambda kind: kind  # one of MONAI 1.6's networks names this, which PyTorch 2.16 has dropped
from monai.metrics import compute_dice, compute_hausdorff_distance, compute_surface_dice

REGIONS = [[1, 2, 4], [1, 4], [4]]
warnings.simplefilter("ignore")
random = np.random.default_rng(int(sys.argv[2]) if len(sys.argv) > 2 else 1)


def labels_of(field: np.ndarray) -> np.ndarray:
    cuts = np.sort(random.normal(0.8, 1.2, 3)) if random.random() < 0.9 else np.array([9, 9, 9]) * random.choice([-1, 1])
    return np.array([0, 2, 1, 4], np.uint8)[np.digitize(field / max(field.std(), 1e-9), cuts)]


def plain(scores: torch.Tensor) -> list[float | str]:
    return [x if np.isfinite(x) else str(x) for x in scores[0].tolist()]


for _ in range(int(sys.argv[1]) if len(sys.argv) > 1 else 120):
    axes = int(random.choice([2, 3]))
    sides = random.choice([1, 2, 5, 9, 14], axes)
    sides[random.integers(axes)] = random.choice([20, 63, 64, 65, 130])
    fields = [gaussian_filter(random.normal(size=sides), random.choice([0, 1, 3])) for _ in range(2)]
    truth, drawn = labels_of(fields[0]), labels_of(fields[0] * random.choice([0, 3, 30]) + fields[1])
    spacing = random.choice([1, 1, 0.5, 0.7, 0.9765625, 2.5, 5, random.uniform(0.2, 4)], axes).tolist()
    tolerances = random.choice([0, 1, 1.4, 2, 3.5, spacing[0] * 3], 3).tolist()
    both = [torch.from_numpy(np.stack([np.isin(mask, region) for region in REGIONS])[None]) for mask in (drawn, truth)]
    case = {
        "sides": sides.tolist(),
        "spacing": spacing,
        "tolerances": tolerances,
        "truth": base64.b64encode(truth.tobytes()).decode(),
        "drawn": base64.b64encode(drawn.tobytes()).decode(),
        "dice": plain(compute_dice(*both, ignore_empty=False)),
        "surface_dice": plain(compute_surface_dice(*both, tolerances, include_background=True, spacing=spacing)),
        "hd95": plain(compute_hausdorff_distance(*both, include_background=True, percentile=95, spacing=spacing)),
    }
    print(json.dumps(case))
