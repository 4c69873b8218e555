"""Trains an LSTM on stays of varying length, has it scored with noise, and holds exact counts against scikit-learn."""

import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
import torch
from sklearn.metrics import confusion_matrix, roc_auc_score

import tallyboard
from tallyboard import patients

from rehearsal import rehearsal

SITES = [6000, 4000, 3000, 2000, 1500, 1200, 1000, 700, 400, 200]
# For each measurement: its usual value, its spread, how far illness moves it, and the share of hours that have it.
CHANNELS = {"vitals": ["pulse", "mean pressure", "breaths", "temperature", "lactate"]}  # as the arrays here have them
USUAL, SPREAD = np.array([85, 80, 18, 37, 1.5]), np.array([15, 12, 4, 0.6, 0.8])
SHIFT, TAKEN = np.array([0.5, -0.5, 0.4, 0.2, 0.8]), np.array([0.95, 0.9, 0.85, 0.3, 0.08])


def stays(seed: int, count: int) -> pd.DataFrame:
    """Returns patients whose illness wanders from hour to hour. Its last value and their age decide their risk."""
    random, rows = np.random.default_rng(seed), []
    for number in range(count):
        hours, age = int(np.clip(random.lognormal(3.4, 0.8), 4, 168)), random.integers(18, 95)
        illness = random.normal() + random.normal(0, 0.15, (hours, 1)).cumsum(axis=0)
        vitals = (USUAL + SPREAD * (SHIFT * illness + random.normal(size=(hours, 5)))).round(1)
        vitals[random.random(vitals.shape) > TAKEN] = np.nan
        died = random.logistic() < 1.3 * illness[-1, 0] + (age - 60) / 30 - 1.5
        rows.append({"id": f"{seed}-{number}", "age": age, "vitals": vitals, "died": "yes" if died else "no"})
    return pd.DataFrame(rows)


class Network(torch.nn.Module):  # type: ignore[misc]
    """It gets stays padded to a week, and reads its state at each patient's own last hour."""

    def __init__(self) -> None:
        super().__init__()
        self.lstm, self.head = torch.nn.LSTM(10, 24, batch_first=True), torch.nn.Linear(25, 1)
        self.usual, self.spread = torch.tensor(USUAL).float(), torch.tensor(SPREAD).float()

    def forward(self, vitals: torch.Tensor, vitals_valid: torch.Tensor, features: torch.Tensor) -> torch.Tensor:
        hours = torch.cat([((vitals - self.usual) / self.spread).nan_to_num(0), vitals.isnan().float()], dim=2)
        last = self.lstm(hours)[0][torch.arange(len(hours)), vitals_valid.sum(1).long() - 1]
        return self.head(torch.cat([last, (features - 60) / 20], dim=1)).sigmoid()


def risks(network: Network, table: pd.DataFrame) -> torch.Tensor:
    """Runs together the stays that have the same length, with no padding."""
    table, all_risks = table.reset_index(drop=True), torch.zeros(len(table))
    for _, alike in table.groupby(table.vitals.map(len)):
        vitals, age = torch.tensor(np.stack(list(alike.vitals))).float(), torch.tensor(alike[["age"]].to_numpy())
        all_risks[list(alike.index)] = network(vitals, torch.ones(vitals.shape[:2]), age.float())[:, 0]
    return all_risks


def train(table: pd.DataFrame) -> Network:
    torch.manual_seed(0)
    network = Network()
    optimiser = torch.optim.Adam(network.parameters(), 1e-2)
    for step in range(150):
        batch = table.sample(32, random_state=step)
        optimiser.zero_grad()
        died = torch.tensor(list(batch.died == "yes")).float()
        torch.nn.functional.binary_cross_entropy(risks(network, batch), died).backward()
        optimiser.step()
    network.eval()
    return network


def submit(folder: Path, team: tallyboard.Client) -> tallyboard.Score:
    began = time.monotonic()
    score = team.submit(folder / "lstm.onnx", "stays", title="LSTM", receipt=folder / "lstm.receipt")
    print(f"{score}\nThat took {time.monotonic() - began:.0f} s.\n", flush=True)
    score.receipt.unlink()
    return score


def compare(exact: tallyboard.Score, died: np.ndarray, risk: np.ndarray) -> None:
    """Only a risk at the very edge of a bin may be counted otherwise, since two runtimes round differently."""
    assert exact.bins and exact.histogram is not None
    edges = np.array(exact.bins["edges"], np.float32)
    bins, at_edges = np.searchsorted(edges, risk), (np.abs(risk[:, None] - edges) < 1e-6).sum()
    counts = confusion_matrix(died, bins, labels=range(len(edges) + 1))[:2]
    differing = np.abs(exact.histogram.to_numpy() - counts).sum() // 2
    print(f"{differing} of {len(died)} stays are in another bin than PyTorch gives, with {at_edges} at an edge.")
    print(f"scikit-learn's AUROC is {roc_auc_score(died, bins):.6f}, and {roc_auc_score(died, risk):.6f} without bins.")
    assert differing <= at_edges and abs(exact.metrics["auroc"] - roc_auc_score(died, bins)) < 1e-5


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder, terms = Path(name), Path(__file__).with_name("challenge.toml")
        patients.convert(stays(0, 2000), folder / "sample", ["vitals"], challenge=terms, channels=CHANNELS)
        shutil.make_archive(str(folder / "sample"), "zip", folder / "sample")
        tables = [stays(site, size) for site, size in enumerate(SITES, 1)]
        for site, table in enumerate(tables, 1):
            patients.convert(table, folder / f"records/site{site}", ["vitals"], challenge=terms, channels=CHANNELS)

        with rehearsal(folder, terms) as team:
            network = train(team.sample("stays"))
            example = (torch.zeros(1, 168, 5), torch.ones(1, 168), torch.zeros(1, 1))
            torch.onnx.export(network, example, folder / "lstm.onnx", external_data=False, verbose=False)
            noisy = submit(folder, team)
        with rehearsal(folder, terms, exact=True) as team:
            exact = submit(folder, team)

    everyone = pd.concat(tables)
    with torch.no_grad():
        compare(exact, (everyone.died == "yes").to_numpy(int), risks(network, everyone).numpy())
    assert noisy.privacy.kind == "noisy" and abs(noisy.metrics["auroc"] - exact.metrics["auroc"]) < 0.03


if __name__ == "__main__":
    main()
