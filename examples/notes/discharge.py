"""A proved head on a frozen text encoder, on made-up discharge notes. Run it with "make example-notes"."""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
import torch
from huggingface_hub import hf_hub_download
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from transformers import AutoModel, AutoTokenizer

from tallyboard import encoders

from rehearsal import rehearsal

CHALLENGE = Path(__file__).with_name("challenge.toml")
PINNED, REFERENCE = "Xenova/all-MiniLM-L6-v2", "sentence-transformers/all-MiniLM-L6-v2"
HOSPITALS, PUBLIC, TEST = 5, 900, 5000
# An embedding is rounded to four decimals, and a published AUROC is that of the risks in their bins.
MOST_ROUNDING, MOST_GAP = 1e-4, 0.002

# Each with what it adds to the log odds of readmission.
FINDINGS = {
    "Still short of breath on exertion.": 1.2,
    "Third admission this year for heart failure.": 1.5,
    "Lives alone, and has missed several doses.": 1.0,
    "Creatinine was rising at discharge.": 0.9,
    "The wound is red and weeping.": 0.8,
    "Walking unaided, and keen to go home.": -1.0,
    "A daughter will help with medicines.": -0.8,
    "Bloods have returned to normal.": -1.1,
    "An uneventful recovery from elective surgery.": -1.4,
    "Seen by the pharmacist.": 0.0,
    "A letter has gone to the family doctor.": 0.0,
    "No known allergies.": 0.0,
}


def patients(count: int) -> pd.DataFrame:
    random = np.random.default_rng(0)
    findings = [random.choice(list(FINDINGS), random.integers(1, 7), replace=False) for _ in range(count)]
    age = random.integers(30, 96, count)
    odds = np.array([sum(FINDINGS[each] for each in own) for own in findings]) + (age - 75) / 25
    readmitted = np.where(random.logistic(size=count) < odds, "yes", "no")
    notes = [f"Discharged after {random.integers(2, 30)} days. {' '.join(own)}" for own in findings]
    return pd.DataFrame({"id": range(count), "age": age, "note": notes, "readmitted": readmitted})


def in_transformers(notes: list[str]) -> torch.Tensor:
    """Returns the embeddings that the encoder's own library gives."""
    tokens = AutoTokenizer.from_pretrained(REFERENCE)(notes, padding=True, return_tensors="pt")
    with torch.no_grad():
        vectors = AutoModel.from_pretrained(REFERENCE)(**tokens).last_hidden_state
    return torch.nn.functional.normalize((vectors * tokens["attention_mask"].unsqueeze(2)).sum(1))


def main() -> None:
    everyone = patients(PUBLIC + TEST)
    # The organiser does this to the sample, each hospital to its test set, and each team to its training records.
    files = {
        "encoder": hf_hub_download(PINNED, "onnx/model.onnx"),
        "tokenizer": hf_hub_download(PINNED, "tokenizer.json"),
    }
    embedded = encoders.embed(everyone, "note", challenge=CHALLENGE, **files)
    embedding = [name for name in embedded if name not in everyone]
    gap = np.abs(embedded[embedding][:200].to_numpy() - in_transformers(list(everyone.note[:200])).numpy()).max()
    print(f"The embeddings are within {gap:.5f} of those of transformers.")
    assert gap <= MOST_ROUNDING

    public, test, features = embedded[:PUBLIC], embedded[PUBLIC:], ["age", *embedding]
    head = make_pipeline(StandardScaler(), LogisticRegression(C=0.01)).fit(public[features], public.readmitted)
    truth = roc_auc_score(test.readmitted, head.predict_proba(test[features])[:, 1])
    for exact in (False, True):
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "records").mkdir()
            public.to_csv(folder / "sample.csv", index=False)
            for i in range(HOSPITALS):
                test[i::HOSPITALS].to_csv(folder / f"records/hospital-{i + 1}.csv", index=False)
            with rehearsal(folder, CHALLENGE, exact=exact) as team:
                score = team.submit(head, "readmission", receipt=folder / "receipt", progress=None)
        auroc = score.metrics["auroc"]
        print(
            f"{'With exact counts' if exact else 'With noise'}, AUROC is {auroc:.4f}; scikit-learn gives {truth:.4f}."
        )
        assert score.inference_checked and score.proof.encoder == PINNED and (score.privacy.kind == "exact") == exact
        if exact:
            assert abs(auroc - truth) <= MOST_GAP
            print(score.proof.words)


if __name__ == "__main__":
    main()
