"""A model of usual steps and settings is scored as its library predicts, or is refused by the name of the cause."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import ColumnTransformer, make_column_transformer
from sklearn.decomposition import PCA
from sklearn.ensemble import VotingClassifier
from sklearn.feature_selection import RFE, RFECV, SequentialFeatureSelector
from sklearn.impute import KNNImputer, MissingIndicator, SimpleImputer
from sklearn.linear_model import LogisticRegression, SGDClassifier
from sklearn.metrics import mean_absolute_error, roc_auc_score
from sklearn.model_selection import GridSearchCV
from sklearn.pipeline import make_pipeline, make_union
from sklearn.preprocessing import Binarizer, KBinsDiscretizer, OneHotEncoder, StandardScaler
from sklearn.semi_supervised import SelfTrainingClassifier
from sksurv.ensemble import RandomSurvivalForest
from sksurv.linear_model import CoxPHSurvivalAnalysis
from sksurv.preprocessing import OneHotEncoder as SurvivalEncoder
from sksurv.util import Surv
from test_statements import NUMBERS, TERMS, TEST, TRAINING, Y, catboost, forest, lgb, one_hot, require_right, xgb

import tallyboard

from consortium import Consortium, running


@pytest.fixture(scope="module", params=["required", "off"])
def up(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    terms = f'inference = "{request.param}"\n{TERMS}'
    with running(tmp_path_factory.mktemp("ordinary"), TEST, ["no", "yes"], terms) as started:
        yield started


def filled(*steps: Any) -> Any:
    return make_pipeline(SimpleImputer(), *steps)


def marked() -> Any:
    return SimpleImputer(add_indicator=True)


def line() -> Any:
    return LogisticRegression(max_iter=1000)


SCORED: dict[str, Callable[[], Any]] = {
    "indicators after a scaler": lambda: make_pipeline(StandardScaler(), marked(), line()),
    "trees on indicators after a scaler": lambda: make_pipeline(StandardScaler(), marked(), forest()),
    "indicators in a union": lambda: make_pipeline(make_union(SimpleImputer(), MissingIndicator()), line()),
    "indicators in a vote": lambda: VotingClassifier(
        [("a", make_pipeline(marked(), line())), ("b", forest())], voting="soft"
    ),
    "text with indicators": lambda: make_pipeline(
        make_column_transformer(
            (make_pipeline(SimpleImputer(strategy="most_frequent", add_indicator=True), one_hot()), ["habit"])
        ),
        line(),
    ),
    "RFE last": lambda: filled(StandardScaler(), RFE(line(), n_features_to_select=2)),
    "RFECV last": lambda: filled(RFECV(forest(), cv=2)),
    "a sequential selector": lambda: filled(SequentialFeatureSelector(line(), n_features_to_select=2, cv=2), line()),
    "self-training": lambda: filled(SelfTrainingClassifier(line())),
    "bands": lambda: filled(KBinsDiscretizer(4, strategy="uniform"), line()),
    "trees on numbered bands": lambda: filled(KBinsDiscretizer(4, encode="ordinal", strategy="uniform"), forest()),
    "a binarizer": lambda: filled(Binarizer(threshold=1), line()),
    "whitened components": lambda: filled(PCA(2, whiten=True), line()),
    "a calibrated search": lambda: filled(CalibratedClassifierCV(GridSearchCV(line(), {"C": [1, 2]}, cv=2), cv=2)),
    "calibrated LightGBM": lambda: CalibratedClassifierCV(lgb(), cv=2),
    "LightGBM with sigmoid": lambda: lgb(sigmoid=0.5),
    "LightGBM with cross entropy": lambda: lgb(objective="cross_entropy"),
    "LightGBM with a softmax": lambda: lgb(objective="multiclass", num_class=2),
    "XGBoost with a softmax": lambda: xgb(objective="multi:softprob", num_class=2),
    "linear XGBoost with gaps": lambda: xgb(booster="gblinear"),
    "catboost from the average": lambda: catboost().set_params(boost_from_average=True),
    "catboost with a softmax": lambda: catboost().set_params(loss_function="MultiClass"),
}


@pytest.mark.filterwarnings("ignore::UserWarning:sklearn", "ignore::UserWarning:xgboost")
@pytest.mark.parametrize("name", SCORED)
def test_an_ordinary_model_is_scored(up: Consortium, name: str) -> None:
    columns = ["habit"] if name.startswith("text") else NUMBERS
    model = SCORED[name]().fit(TRAINING[columns], Y)
    require_right(up, model, model.predict_proba(TEST[columns])[:, 1])


def test_risks_just_below_one_stay_below_those_that_are_one(up: Consortium) -> None:
    model = filled(SGDClassifier("log_loss", random_state=0)).fit(TRAINING[NUMBERS], Y)
    checked, risks = up.teams[0].check(model), model.predict_proba(TEST[NUMBERS])[:, 1]
    assert np.mean(risks == 1) > 0.5
    order = model.decision_function(TEST[NUMBERS]) if checked.inference_proved else risks
    assert checked.metrics["auroc"] == pytest.approx(roc_auc_score(TEST.label, order), abs=0.002)


REFUSED: dict[str, Callable[[], Any]] = {
    "zero_as_missing": lambda: lgb(zero_as_missing=True),
    "linear_tree": lambda: CalibratedClassifierCV(lgb(linear_tree=True), cv=2),
    "multiclassova": lambda: lgb(objective="multiclassova", num_class=2),
    "missing=0": lambda: xgb(missing=0),
    "logitraw": lambda: xgb(objective="binary:logitraw"),
    "sparse_output=False": lambda: make_pipeline(
        make_column_transformer((OneHotEncoder(handle_unknown="ignore"), ["prior"])),
        CalibratedClassifierCV(xgb(), cv=2),
    ),
    "KNNImputer": lambda: make_pipeline(KNNImputer(), line()),
    "transformer_weights": lambda: make_pipeline(
        ColumnTransformer([("a", marked(), NUMBERS)], transformer_weights={"a": 2}), line()
    ),
    "CatBoost's grow_policy": lambda: catboost().set_params(grow_policy="Depthwise"),
    "CatBoost's loss_function": lambda: catboost().set_params(loss_function="MultiClassOneVsAll"),
}


@pytest.mark.parametrize("cause", REFUSED)
def test_a_refusal_names_the_setting(up: Consortium, cause: str) -> None:
    with pytest.raises(tallyboard.ConversionError, match=cause):
        up.teams[0].check(REFUSED[cause]().fit(TRAINING[NUMBERS], Y))


def test_scikit_survivals_own_encoder(tmp_path: Path) -> None:
    def timed(table: pd.DataFrame) -> pd.DataFrame:
        days = np.ceil(np.random.default_rng(0).exponential(300 / (1 + 4 * table.label)))
        return table.drop(columns="label").assign(days=days, died=days % 4 > 0)

    def pair(table: pd.DataFrame) -> tuple[pd.DataFrame, Any]:
        x = table[["age", "support", "admission", "prior"]].astype({"admission": int})
        return x.astype({"support": "category", "admission": "category"}), Surv.from_dataframe("died", "days", table)

    training, test = timed(TRAINING), timed(TEST)
    model = make_pipeline(SurvivalEncoder(), StandardScaler(), CoxPHSurvivalAnalysis()).fit(*pair(training))
    training.to_csv(tmp_path / "sample.csv", index=False)
    terms = 'sample = "sample.csv"\ntargets = [{ label = "days", event = "died" }]\n' + TERMS
    with running(tmp_path, test, None, terms, features=list(TEST.columns[:-1])) as up:
        checked = up.teams[0].check(model, sample=test, own_categories={"support": {}})
        assert checked.inference_proved
        assert checked.exact["c_index"] == pytest.approx(model.score(*pair(test)), abs=0.0005)
        model.fit(*pair(training[training.support != "Mask"]))
        with pytest.raises(tallyboard.TallyboardError, match="Mask"):
            up.teams[0].check(model, sample=test, own_categories={"support": {}})

        # The encoder takes its categories from the dtype, which lists None although pandas read that as a gap.
        training, read = (
            t.assign(support=pd.Categorical(t.support.mask(t.support == "None"), ["Mask", "None", "Ventilator"]))
            for t in (training, test)
        )
        model = make_pipeline(SurvivalEncoder(), RandomSurvivalForest(3, max_depth=3, random_state=0))
        with pytest.raises(tallyboard.ConversionError, match="a list with 'None'"):
            up.teams[0].check(model.fit(*pair(training)), sample=test)
        checked = up.teams[0].check(model, sample=test, own_categories={"support": {"None": None}})
        assert checked.exact["c_index"] == pytest.approx(model.score(*pair(read)), abs=0.0005)


@pytest.mark.parametrize("loss", ["RMSE", "Poisson"])
def test_a_catboost_regressor(tmp_path: Path, loss: str) -> None:
    model = pytest.importorskip("catboost").CatBoostRegressor(20, loss_function=loss, thread_count=1, verbose=0)
    records = TEST[NUMBERS].assign(stay=TEST.prior + TEST.age // 20)
    model.fit(records[NUMBERS], records.stay)
    terms = 'targets = [{ label = "stay", min = 0, max = 20 }]\ncolumns.lactate.missing = true\n'
    with running(tmp_path, records, None, terms, features=NUMBERS) as up:
        mae = up.teams[0].check(model, sample=records).exact["mae"]
    assert mae == pytest.approx(mean_absolute_error(records.stay, model.predict(records[NUMBERS])), rel=0.001)


@pytest.mark.parametrize("fill", [1.2995, 1.2997, 1.3003, 1.3005])
@pytest.mark.parametrize("is_scaled", [False, True])
def test_a_fill_between_two_steps_of_a_scale_keeps_its_side(up: Consortium, fill: float, is_scaled: bool) -> None:
    """XGBoost's thresholds are training values, and a median of an even count lies midway between two."""
    own = TRAINING[NUMBERS].replace({"lactate": {1.3: 1.3004}})
    steps = SimpleImputer(strategy="constant", fill_value=fill), StandardScaler() if is_scaled else None
    model = make_pipeline(*steps, xgb()).fit(own, Y)
    gaps = up.sample[up.sample.lactate.isna()]
    risks = model.predict_proba(gaps[NUMBERS])[:, 1]
    checked = up.teams[0].check(model, sample=gaps)
    assert checked.exact["auroc"] == pytest.approx(roc_auc_score(gaps.label == "yes", risks), abs=1e-4)
