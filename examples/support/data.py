"""The SUPPORT study, as SurvSet ships it, dealt to made-up hospitals."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from SurvSet.data import SurvLoader

HOSPITALS = ["alder", "birch", "cedar", "elm", "hazel", "larch", "maple", "rowan"]
PUBLIC_RECORDS = 2000

# Each measurement's column in the study, and a normal value for a patient who has none.
MEASUREMENTS = {
    "coma_score": ("num_scoma", 0),
    "blood_pressure": ("num_meanbp", 85),
    "heart_rate": ("num_hrt", 80),
    "breathing_rate": ("num_resp", 18),
    "temperature": ("num_temp", 37),
    "white_cells": ("num_wblc", 9),
    "oxygenation": ("num_pafi", 333.3),
    "albumin": ("num_alb", 3.5),
    "bilirubin": ("num_bili", 1),
    "creatinine": ("num_crea", 1),
    "sodium": ("num_sod", 140),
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
        "male": study.fac_sex == "male",
        "comorbidities": study.num_num_co,
        "diabetes": study.fac_diabetes,
        "dementia": study.fac_dementia,
        "cancer": study.fac_ca.map({"no": 0, "yes": 1, "metastatic": 2}),
        "days_in_hospital": study.num_hday,
        "organ_failure": study.fac_dzclass == "ARF/MOSF",
        "coma": study.fac_dzclass == "Coma",
    } | {name: study[column].fillna(normal) for name, (column, normal) in MEASUREMENTS.items()}
    table = pd.DataFrame(features).astype(float).round(1)
    return table.assign(id=study.pid, sex=study.fac_sex, outcome=np.where(study.time <= 180, "died", "survived"))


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
