"""The SUPPORT study, as SurvSet ships it, dealt to made-up hospitals."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from SurvSet.data import SurvLoader

HOSPITALS = ["alder", "birch", "cedar", "elm", "hazel", "larch", "maple", "rowan"]
PUBLIC_RECORDS = 2000
TEXT = ["sex", "illness", "cancer", "income"]

# Each measurement's column in the study. Any may be missing: over a third of the patients have no albumin.
MEASUREMENTS = {
    "coma_score": "num_scoma",
    "blood_pressure": "num_meanbp",
    "heart_rate": "num_hrt",
    "breathing_rate": "num_resp",
    "temperature": "num_temp",
    "white_cells": "num_wblc",
    "oxygenation": "num_pafi",
    "albumin": "num_alb",
    "bilirubin": "num_bili",
    "creatinine": "num_crea",
    "sodium": "num_sod",
}


@dataclass
class Deal:
    public: pd.DataFrame
    test: dict[str, pd.DataFrame]
    final: dict[str, pd.DataFrame]


def patients() -> pd.DataFrame:
    """Leaves out the study's own prognoses, and all that was recorded after the third day."""
    study = SurvLoader().load_dataset(ds_name="support2")["df"]
    assert not ((study.time <= 180) & (study.event == 0)).any(), "some outcomes are unknown"
    features = {
        "age": study.num_age,
        "comorbidities": study.num_num_co,
        "diabetes": study.fac_diabetes,
        "dementia": study.fac_dementia,
        "days_in_hospital": study.num_hday,
    } | {name: study[column] for name, column in MEASUREMENTS.items()}
    text = {"sex": study.fac_sex, "illness": study.fac_dzgroup, "cancer": study.fac_ca, "income": study.fac_income}
    table = pd.DataFrame(features).astype(float).round(1).join(pd.DataFrame(text).replace("missing", np.nan))
    return table.assign(id=study.pid, outcome=np.where(study.time <= 180, "died", "survived"))


def deal() -> Deal:
    """Hospitals differ about sevenfold in size, and the smaller ones have the older patients."""
    random = np.random.default_rng(0)
    everyone = patients().sample(frac=1, random_state=random)
    public, private = everyone[:PUBLIC_RECORDS], everyone[PUBLIC_RECORDS:]
    ranks = np.arange(1, len(HOSPITALS) + 1)
    odds = np.exp(np.outer((private.age - 63) / 150, ranks)) / ranks
    site = (odds.cumsum(axis=1) < random.random((len(private), 1)) * odds.sum(axis=1, keepdims=True)).sum(axis=1)
    in_final = random.random(len(private)) < 0.4
    test, final = (
        {name: private[(site == i) & part] for i, name in enumerate(HOSPITALS)} for part in (~in_final, in_final)
    )
    return Deal(public, test, final)
