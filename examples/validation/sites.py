"""Simulates what a deviation between sites would tell of one site, which is why no report has it. No node runs.

A site's gap is its observed rate less its expected one. The deviation needs the sum of the gaps' squares, by size.
journal/2027-01-10-no-deviation-between-sites.md has the results.
"""

from collections.abc import Iterator

import numpy as np
import pandas as pd
from sklearn.ensemble import HistGradientBoostingClassifier
from SurvSet.data import SurvLoader

from tables import Table, clinics, rand, vietnam

RANDOM = np.random.default_rng(0)
DRAWS = 4000
# At epsilon = 8, with a quarter of the budget for this sum and one curious hospital among seven.
NOISE_PER_PATIENT = np.sqrt(7 / 6 / (2 * 1.052 / 4))
# A hospital that cheats can push a study's sum by so many of its own deviations, for which intervals must allow.
WIDEST = 14


def dialysis(centres: int) -> Table:
    register = SurvLoader().load_dataset(ds_name="Dialysis")["df"].query("event == 1 or time >= 12")
    rows = pd.DataFrame({"age": register.num_age, "begin": register.num_begin, "cause": register.fac_disease})
    rows = rows.assign(y=((register.event == 1) & (register.time <= 12)).astype(int), site=register.fac_center)
    held = rows.site.isin(rows.site.value_counts().index[:centres])
    return Table("class", ["age", "begin", "cause"], rows[~held], rows[held])


def real_sites() -> Iterator[tuple[str, pd.DataFrame]]:
    """Gives each site's size, gap and observed-to-expected ratio."""
    tables = {"vietnam": vietnam(), "rand": rand(), "clinics": clinics(real_sites=True)}
    for name, t in (tables | {"dialysis 12": dialysis(12), "dialysis 30": dialysis(30)}).items():
        x = pd.get_dummies(pd.concat([t.public, t.private])[t.features]).to_numpy(float)
        model = HistGradientBoostingClassifier(learning_rate=0.04, max_leaf_nodes=8, random_state=0)
        risk = model.fit(x[: len(t.public)], t.public.y).predict_proba(x[len(t.public) :])[:, 1]
        by_site = t.private.assign(risk=risk).groupby("site", observed=True)
        observed, expected = by_site.y.mean(), by_site.risk.mean()
        yield name, pd.DataFrame({"n": by_site.size(), "gap": observed - expected, "ratio": observed / expected})


def squares(n: np.ndarray, gaps: np.ndarray) -> np.ndarray:
    """Returns each site's part of the sum of squares about the pooled gap, along the last axis."""
    return np.asarray(n * (gaps - (n * gaps).sum(-1, keepdims=True) / n.sum()) ** 2)


def on_real_sites() -> None:
    print("A hospital takes itself out, and reads all that is left of the sum as the part of the site that stands out.")
    for name, sites in real_sites():
        shares, offs, errors = [], [], []
        for curious in sites.index:
            n, gaps = sites.drop(curious)[["n", "gap"]].to_numpy().T
            parts = squares(n, gaps)
            site, rest = parts.argmax(), 1 - n[parts.argmax()] / n.sum()
            off = np.sqrt(parts[site] / n[site])
            shares.append(parts[site] / rest / parts.sum())
            offs.append(off)
            errors.append(np.sqrt(parts.sum() * rest / n[site]) - off)
        print(
            f"{name}: {len(sites)} sites, with ratios from {sites.ratio.min():.2f} to {sites.ratio.max():.2f}.",
            f"One makes up to {max(shares):.0%} of the sum, and over 75% for {np.sum(np.array(shares) > 0.75)} of the",
            f"others. At best its gap of {offs[np.argmin(errors)]:.3f} is read to {min(errors):.3f}.",
        )


def one_site_is_off(gap: float = 0.1, size: int = 3000) -> None:
    print(f"\nOne site of {size} patients is off by {gap}. The error from the pooled gap, and from both sums:")
    for deviation in (0, 0.01, 0.025):
        spread, cells = np.hypot(deviation, np.sqrt(0.1 / size)), []
        for others in (4, 6, 19, 39, 99, 999):
            gaps, n = RANDOM.normal(0, spread, (DRAWS, others)), np.full(others, size)
            gaps[:, 0] = gap
            noise = RANDOM.normal(0, 2 * 2 * gap * NOISE_PER_PATIENT, DRAWS)
            excess = (squares(n, gaps).sum(1) + noise) / size - (others - 2) * spread**2
            read = np.sqrt(np.maximum(excess, 0) / (1 - 1 / others))
            pooled = np.sqrt(np.mean((gaps.mean(1) - gap) ** 2))
            cells.append(f"{others + 1} sites {pooled:.3f} to {np.sqrt(np.mean((read - gap) ** 2)):.3f}")
        print(f"the others differ by {deviation}: {'; '.join(cells)}")


def with_noise_that_hides_a_site() -> None:
    print("\nEach gap is clipped, and the noise is as large as one site's greatest square, with equal weights.")
    for name, sites in real_sites():
        gaps = (sites.gap - np.average(sites.gap, weights=sites.n)).to_numpy()
        for clip in (0.05, 0.1, 0.25):
            variance, k = np.mean(gaps.clip(-clip, clip) ** 2), np.arange(5, 100_000)
            least = k[k * variance > 1.96 * clip**2 * np.sqrt((k - 1 + WIDEST**2) / k)].min()
            shown, exact = np.sqrt(variance), np.sqrt(np.mean(gaps**2))
            print(f"{name}, clip {clip}: {shown:.3f} for {exact:.3f}, and told from 0 with {least} sites")


if __name__ == "__main__":
    on_real_sites()
    one_site_is_off()
    with_noise_that_hides_a_site()
