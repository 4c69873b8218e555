"""A frame with text and gaps goes through each library, and is scored as that library predicts, with a proof."""

import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import onnxruntime  # type: ignore[import-untyped]
import pandas as pd
import pytest
from lightgbm import LGBMClassifier
from skl2onnx import to_onnx
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import (
    AdaBoostClassifier,
    BaggingClassifier,
    GradientBoostingClassifier,
    HistGradientBoostingClassifier,
    RandomForestClassifier,
    VotingClassifier,
)
from sklearn.frozen import FrozenEstimator
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, SGDClassifier
from sklearn.metrics import average_precision_score, roc_auc_score
from sklearn.model_selection import FixedThresholdClassifier, GridSearchCV
from sklearn.multiclass import OneVsRestClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    MinMaxScaler,
    OneHotEncoder,
    OrdinalEncoder,
    QuantileTransformer,
    StandardScaler,
    TargetEncoder,
)
from sklearn.svm import LinearSVC
from sklearn.tree import DecisionTreeClassifier
from SurvSet.data import SurvLoader
from xgboost import XGBClassifier

import tallyboard

from consortium import Consortium, named, running
from consortium import patients as plain_patients

# Not in alphabetical order, as a library would have them. No training record is from the last.
WARDS = ["surgical", "None", "medical", "intensive care", "réanimation", "cardiac", "burns"]
TEXT, NUMBERS = ["ward", "sex", "stage"], ["age", "platelets", "lactate", "admissions"]
SETTINGS = f"""
sample = "sample.csv"
missing = true
columns.ward.categories = {WARDS}
columns.sex = {{ categories = ["male", "female"], missing = false }}
columns.stage.categories = ["4", "1", "2"]
columns.platelets.unit = "per microlitre"
"""


def patients(count: int, seed: int, wards: list[str]) -> pd.DataFrame:
    """Whether a value is missing says much about the outcome, as it does in a hospital."""
    random = np.random.default_rng(seed)
    table = pd.DataFrame(
        {
            "age": random.integers(18, 95, count).astype(float),
            "ward": random.choice(wards, count),
            "platelets": random.normal(250_000, 60_000, count).round(-3),
            "sex": random.choice(["male", "female"], count),
            "lactate": random.gamma(2, 1, count).round(1),
            "stage": random.choice([1.0, 2.0, 4.0], count),
            "admissions": random.integers(0, 3, count).astype(float),
        }
    )
    logit = (table.age - 60) / 20 - (table.platelets - 250_000) / 80_000 + table.lactate / 2 + table.stage / 2 - 2
    logit += table.ward.isin(["None", "cardiac"]) * 1.5 - table.ward.isin(["medical", "réanimation"]) * 1.5
    logit += (table.sex == "male") * 0.5 - (table.admissions == 1) * 0.7
    for name, effect in {"ward": 1, "platelets": 1.5, "lactate": -1.5, "stage": -1}.items():
        gaps = random.random(count) < 0.2
        table[name], logit = table[name].mask(gaps), logit + effect * gaps
    return table.assign(label=(logit + random.logistic(size=count) > 0).astype(int))


TRAINING = patients(3000, 2, WARDS[:-1])


@pytest.fixture(scope="module")
def wards(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    folder = tmp_path_factory.mktemp("wards")
    named(TRAINING, ["no", "yes"]).to_csv(folder / "sample.csv", index=False)
    with running(folder, patients(1500, 1, WARDS), ["no", "yes"], SETTINGS) as up:
        yield up


def after(encoder: Any, numbers: Any, model: Any, text: list[str] = TEXT) -> Any:
    return make_pipeline(make_column_transformer((encoder, text), remainder=numbers), model)


def one_hot() -> Any:
    return OneHotEncoder(handle_unknown="ignore")


def ordinal() -> Any:
    return OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=np.nan)


def filled(**options: Any) -> Any:
    return make_pipeline(SimpleImputer(**options), StandardScaler())


def catboost() -> Any:
    return pytest.importorskip("catboost").CatBoostClassifier(100, verbose=0, allow_writing_files=False, thread_count=1)


PIPELINES: dict[str, Callable[[], Any]] = {
    "logistic": lambda: after(one_hot(), filled(strategy="median"), LogisticRegression()),
    "indicators": lambda: after(one_hot(), filled(add_indicator=True), LogisticRegression(), [*TEXT, "admissions"]),
    "network": lambda: after(
        make_pipeline(SimpleImputer(strategy="most_frequent"), one_hot()), filled(), MLPClassifier([16], random_state=0)
    ),
    "forest": lambda: after(ordinal(), "passthrough", RandomForestClassifier(31, max_depth=7, random_state=0)),
    "bagging": lambda: after(
        ordinal(), "passthrough", BaggingClassifier(DecisionTreeClassifier(max_depth=5), 5, random_state=0)
    ),
    "boosting on indicators": lambda: after(
        one_hot(), filled(add_indicator=True), GradientBoostingClassifier(random_state=0), [*TEXT, "admissions"]
    ),
    "target-encoded boosting": lambda: after(TargetEncoder(), "passthrough", HistGradientBoostingClassifier()),
    "XGBoost": lambda: after(one_hot().set_params(sparse_output=False), "passthrough", XGBClassifier()),
    "LightGBM": lambda: after(ordinal(), "passthrough", LGBMClassifier(verbose=-1, n_jobs=1)),
    "CatBoost": lambda: after(TargetEncoder(), "passthrough", catboost()),
}
NATIVE: dict[str, Callable[[], Any]] = {
    "XGBoost": lambda: XGBClassifier(enable_categorical=True),
    "LightGBM": lambda: LGBMClassifier(verbose=-1, n_jobs=1),
    "histogram boosting": HistGradientBoostingClassifier,
}


def check(wards: Consortium, model: Any, records: pd.DataFrame, **stated: Any) -> None:
    score = wards.teams[0].submit(model, progress=None, **stated)
    assert score.inference_proved
    assert score.matrix.to_numpy().tolist() == wards.matrix(model.predict(records))


@pytest.mark.parametrize("name", PIPELINES)
def test_a_pipeline_takes_text_and_gaps(wards: Consortium, name: str) -> None:
    np.random.seed(0)  # for the target encoder's folds: a risk within 1e-6 of one half may be rounded either way
    sample = wards.teams[0].sample()
    model = PIPELINES[name]().fit(sample.drop(columns="label"), (sample.label == "yes").astype(int))
    check(wards, model, wards.records.drop(columns="label"))


@pytest.mark.parametrize("name", NATIVE)
def test_trees_code_categories_by_themselves(wards: Consortium, name: str) -> None:
    def typed(table: pd.DataFrame) -> pd.DataFrame:
        table = table[NUMBERS + TEXT].astype({"stage": "Int64"})
        return table.assign(
            **{c: table[c].where(table[c].isin(known[c])).astype(pd.CategoricalDtype(known[c])) for c in TEXT}
        )

    known: dict[str, Any] = {
        "ward": sorted(filter(str.isascii, WARDS[:-1])),
        "sex": ["female", "male"],
        "stage": [1, 2, 4],
    }
    unseen: Any = {"ward": {"burns": None}} if name == "XGBoost" else None
    check(wards, NATIVE[name]().fit(typed(TRAINING), TRAINING.label), typed(wards.records), own_categories=unseen)


@pytest.mark.parametrize("encoded", [False, True])
def test_xgboost_keeps_its_splits_on_values_with_more_decimals_than_the_scales(tmp_path: Path, encoded: bool) -> None:
    """Such values come of converting units, and XGBoost puts its thresholds exactly on them."""
    records = patients(3000, 3, WARDS).assign(lactate=lambda t: t.lactate / 9.008, age=lambda t: t.age / 3.7)
    features = records.drop(columns="label") if encoded else records[NUMBERS]
    model = (PIPELINES["XGBoost"]() if encoded else XGBClassifier()).fit(features[::2], records.label[::2])
    named(records[::2], ["no", "yes"]).to_csv(tmp_path / "sample.csv", index=False)
    with running(tmp_path, records, ["no", "yes"], SETTINGS) as up:
        check(up, model, features)


def test_catboost_takes_gaps(wards: Consortium) -> None:
    check(wards, catboost().fit(TRAINING[NUMBERS], TRAINING.label), wards.records[NUMBERS])


@pytest.mark.parametrize(("gap", "trees"), [("missing", 1000), ("nan", 100)])
def test_catboost_takes_its_own_cat_features(wards: Consortium, gap: str, trees: int) -> None:
    def filled(table: pd.DataFrame) -> pd.DataFrame:
        return table.assign(**{c: table[c].astype(str).where(table[c].notna(), gap) for c in TEXT}).drop(
            columns="label"
        )

    model = catboost().set_params(iterations=trees).fit(filled(TRAINING), TRAINING.label, cat_features=TEXT)
    check(wards, model, filled(wards.records))


@pytest.mark.parametrize("classes", [2, 3])
def test_adaboost_calibrated_and_one_against_the_rest_classifiers_are_proved(tmp_path: Path, classes: int) -> None:
    records = plain_patients(4000, classes, 1)
    features = records.drop(columns="label")
    models = [OneVsRestClassifier(LogisticRegression()), AdaBoostClassifier(random_state=0)]
    if classes == 2:
        models += [
            CalibratedClassifierCV(LinearSVC()),
            CalibratedClassifierCV(RandomForestClassifier(9, max_depth=4, random_state=0)),
        ]
    with running(tmp_path, records, ["0", "1", "2"][:classes], "") as up:
        for last in models:
            model = make_pipeline(StandardScaler(), last).fit(features[:1000], records.label[:1000])
            score = up.teams[0].submit(model, sample=up.sample, progress=None)
            assert score.inference_proved
            assert abs(score.matrix.to_numpy() - up.matrix(model.predict(features))).sum() / 2 <= 0.005 * len(records)
            if classes == 2:
                assert score.metrics["auroc"] == pytest.approx(
                    roc_auc_score(records.label, model.predict_proba(features)[:, 1]), abs=0.002
                )
                brier = ((model.predict_proba(features)[:, 1] - records.label) ** 2).mean()
                assert score.metrics["brier"] == pytest.approx(brier, abs=0.001)


def test_a_model_that_cannot_take_a_hospitals_records_is_stopped(wards: Consortium) -> None:
    strict = after(OneHotEncoder(), filled(), LogisticRegression()).fit(TRAINING[NUMBERS + TEXT], TRAINING.label)
    with pytest.raises(tallyboard.ConversionError, match=r"ward.*handle_unknown"):
        wards.teams[0].check(strict)
    accented = XGBClassifier(enable_categorical=True).fit(TRAINING[["ward"]].astype("category"), TRAINING.label)
    with pytest.raises(tallyboard.ConversionError, match="outside ASCII"):
        wards.teams[0].check(accented)
    own_codes = LogisticRegression().fit(TRAINING[["sex"]] == "male", TRAINING.label)
    with pytest.raises(tallyboard.ConversionError, match="takes sex as a number"):
        wards.teams[0].check(own_codes)


def test_an_unknown_category_in_a_sample_is_named_by_its_place(wards: Consortium) -> None:
    sample = wards.teams[0].sample()
    model = next(iter(PIPELINES.values()))().fit(sample.drop(columns="label"), sample.label)
    sample.loc[3, "ward"] = "attic"
    with pytest.raises(tallyboard.SetupError, match=r'row 4.*column "ward": not one of'):
        wards.teams[0].check(model, sample=sample)


@pytest.fixture(scope="module")
def arteries(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    """A real table, with truth values and codes that the challenge takes for numbers. Only some features have gaps."""
    raw = SurvLoader().load_dataset(ds_name="smarto")["df"]
    table = raw[["num_age", "num_systbp", "num_homoc", "num_ldl"]].rename(columns=lambda name: name[4:])
    table = table.assign(
        sex=raw.fac_sex.astype(str).radd("sex "),
        aneurysm=raw.fac_aaa.astype(str) == str(raw.fac_aaa.iloc[0]),
        decade=(raw.num_age // 10).mask(raw.num_homoc.isna()),
        label=raw.event.astype(int),
    )
    terms = f"columns.sex.categories = {sorted(set(table.sex))}\n"
    terms += "".join(f"columns.{name}.missing = true\n" for name in table if table[name].isna().any())
    with running(tmp_path_factory.mktemp("arteries"), table, ["no", "yes"], terms) as up:
        yield up


def small_forest() -> Any:
    return RandomForestClassifier(9, max_depth=5, random_state=0)


def small_xgboost() -> Any:
    return XGBClassifier(n_estimators=20, n_jobs=1)


def small_lightgbm() -> Any:
    return LGBMClassifier(n_estimators=20, verbose=-1, n_jobs=1)


def filled_one_hot() -> Any:
    return make_pipeline(SimpleImputer(strategy="most_frequent"), one_hot().set_params(sparse_output=False))


def text_first(model: Any) -> Any:
    return after(one_hot(), filled(), model, ["sex"])


ORDINARY: dict[str, Callable[[], Any]] = {
    "one-hot truth values": lambda: after(one_hot(), filled(), LogisticRegression(), ["sex", "aneurysm"]),
    "forest on filled one-hot codes": lambda: after(filled_one_hot(), filled(), small_forest(), ["sex", "decade"]),
    "XGBoost on filled one-hot codes": lambda: after(filled_one_hot(), filled(), small_xgboost(), ["sex", "decade"]),
    "LightGBM behind the mean and a scaler": lambda: text_first(small_lightgbm()),
    "soft vote": lambda: text_first(
        VotingClassifier([("a", LogisticRegression()), ("b", small_forest())], voting="soft", weights=[2, 1])
    ),
    "soft vote that dropped a model": lambda: text_first(
        VotingClassifier(
            [("a", LogisticRegression()), ("b", "drop"), ("c", small_forest())], voting="soft", weights=[2, 5, 1]
        )
    ),
}


def require_proved_as_it_predicts(up: Consortium, model: Any, risks: Any) -> None:
    checked = up.teams[0].check(model, sample=up.sample)
    assert checked.inference_proved
    assert checked.metrics["auroc"] == pytest.approx(roc_auc_score(up.records.label, risks), abs=0.002)


@pytest.mark.parametrize("name", ORDINARY)
def test_an_ordinary_pipeline_is_not_refused(arteries: Consortium, name: str) -> None:
    features = arteries.records.drop(columns="label")
    model = ORDINARY[name]().fit(features[::2], arteries.records.label[::2])
    require_proved_as_it_predicts(arteries, model, model.predict_proba(features)[:, 1])


@pytest.mark.parametrize("members", [["a", "b"], ["b", "dropped", "a"], ["a", "b", "c"]], ids=" ".join)
def test_a_soft_vote_with_equal_weights_is_proved(arteries: Consortium, members: list[str]) -> None:
    features, labels = arteries.records.drop(columns="label"), arteries.records.label
    kinds = {
        "a": LogisticRegression(),
        "b": DecisionTreeClassifier(random_state=0),
        "c": RandomForestClassifier(2, random_state=0),
    }
    vote = VotingClassifier([(name, kinds.get(name, "drop")) for name in members], voting="soft")
    model = text_first(vote).fit(features[::2], labels[::2])
    require_proved_as_it_predicts(arteries, model, model.predict_proba(features)[:, 1])


def other_tree(seed: int = 1) -> Any:
    return DecisionTreeClassifier(max_features=2, random_state=seed)


SURE: dict[str, Callable[[], Any]] = {
    "search": lambda: GridSearchCV(other_tree(), {"criterion": ["gini"]}, cv=2),
    "vote": lambda: VotingClassifier(
        [("c", other_tree()), ("d", other_tree(2))], voting="soft", flatten_transform=False
    ),
    "huber": lambda: SGDClassifier(loss="modified_huber", random_state=0),
}


@pytest.mark.parametrize("name", SURE)
def test_a_soft_vote_with_no_curve_keeps_its_ties(arteries: Consortium, name: str) -> None:
    features, labels = arteries.records.drop(columns="label"), arteries.records.label
    model = text_first(VotingClassifier([("a", other_tree(0)), ("b", SURE[name]())], voting="soft"))
    model.fit(features[::2], labels[::2])
    require_proved_as_it_predicts(arteries, model, model.predict_proba(features)[:, 1])


def test_a_soft_vote_that_needs_no_proof_keeps_its_ties(tmp_path: Path) -> None:
    """On features that are not scaled, this curve is so steep that it does reach 0 and 1."""
    records = plain_patients(1000, 2, 1)
    features = records.drop(columns="label")
    members = [("a", other_tree()), ("b", SGDClassifier(loss="log_loss", alpha=1e-7, random_state=0))]
    model = VotingClassifier(members, voting="soft").fit(features[::2], records.label[::2])
    with running(tmp_path, records, ["no", "yes"], 'inference = "provable"\n') as up:
        checked = up.teams[0].check(model, sample=up.sample)
    assert checked.metrics["accuracy"] == pytest.approx(model.score(features, records.label), abs=0.005)


def require_published_as_it_predicts(folder: Path, model: Any, inference: str, name: str = "flchain") -> None:
    """Fits it on the public sample. Trees then know that by heart, so it does not show what their ties are worth."""
    table = SurvLoader().load_dataset(name)["df"]
    table = table.filter(regex="^num_|^event$").astype(float)
    table = table.fillna(table.median()).round(2).iloc[np.random.default_rng(0).permutation(len(table))[:3000]]
    features, labels = table.drop(columns="event"), table.event.astype(int)
    model.fit(features[:1500], labels[:1500])
    records, risks = features.assign(label=labels), model.predict_proba(features[1500:])[:, 1]
    named(records[:1500], ["no", "yes"]).to_csv(folder / "sample.csv", index=False)
    with running(folder, records[1500:], ["no", "yes"], f'sample = "sample.csv"\ninference = "{inference}"\n') as up:
        figures = up.teams[0].submit(model, progress=None).metrics
    assert figures["auroc"] == pytest.approx(roc_auc_score(labels[1500:], risks), abs=0.002)
    assert figures["average_precision"] == pytest.approx(average_precision_score(labels[1500:], risks), abs=0.01)


@pytest.mark.filterwarnings("ignore:The counts are too coarse")
@pytest.mark.parametrize(("inference", "seed"), [("required", 2), ("provable", 0)])
def test_a_vote_with_a_very_steep_curve_is_scored_as_it_predicts(tmp_path: Path, inference: str, seed: int) -> None:
    members = [("a", other_tree(seed)), ("b", other_tree(seed + 1))]
    members.append(("c", SGDClassifier(loss="log_loss", random_state=seed)))
    require_published_as_it_predicts(tmp_path, VotingClassifier(members, voting="soft"), inference)


def require_scored_as_exported(up: Consortium, model: Any, **options: Any) -> tallyboard.Score:
    """Whatever rounding and bins cost a model, its figures must be scikit-learn's on the file that is exported."""
    team, labels = up.teams[0], up.records.label
    saved = team.submit(model, wait=False, **options)
    score = team.wait(saved, progress=None)
    exported = onnxruntime.InferenceSession(team.integer_model(saved.model, score))
    features = {"features": up.records.drop(columns="label").to_numpy("float32")}
    risks = exported.run(["probabilities"], features)[0][:, 1].astype(float)
    for name, figure in ("auroc", roc_auc_score), ("average_precision", average_precision_score):
        assert score.metrics[name] == pytest.approx(figure(labels, risks), abs=1e-9)
    assert score.metrics["brier"] == pytest.approx(np.mean((risks - labels) ** 2), abs=1e-9)
    return score


@contextmanager
def fitted_on_the_sample(folder: Path, model: Any, records: pd.DataFrame, in_sample: int) -> Iterator[Consortium]:
    model.fit(records.drop(columns="label")[:in_sample], records.label[:in_sample])
    named(records[:in_sample], ["no", "yes"]).to_csv(folder / "sample.csv", index=False)
    with running(folder, records[in_sample:], ["no", "yes"], 'sample = "sample.csv"\n') as up:
        yield up


def real_table(name: str) -> pd.DataFrame:
    table = SurvLoader().load_dataset(name)["df"].filter(regex="^num_|^event$").astype(float)
    table = table.fillna(table.median()).round(2)
    frame: pd.DataFrame = table.drop(columns="event").assign(label=table.event.astype(int))
    return frame


def drawn(table: pd.DataFrame, seed: int, count: int) -> pd.DataFrame:
    return table.iloc[np.random.default_rng(seed).permutation(len(table))[:count]]


@pytest.mark.filterwarnings("ignore:.*differ so little")
@pytest.mark.parametrize(
    ("name", "trees", "depth", "inverse_penalty"),
    [("flchain", 4, None, 1e-6), ("rott2", 4, None, 1e-6), ("nwtco", 2, 8, 1e-7), ("nwtco", 3, 8, 1e-7)],
)
def test_a_vote_with_a_flat_curve_is_scored_as_exported(
    tmp_path: Path, name: str, trees: int, depth: int | None, inverse_penalty: float
) -> None:
    """W402."""
    forest = RandomForestClassifier(trees, max_depth=depth, random_state=0)
    vote = VotingClassifier([("a", forest), ("b", LogisticRegression(C=inverse_penalty))], voting="soft")
    model = make_pipeline(StandardScaler(), vote)
    with fitted_on_the_sample(tmp_path, model, drawn(real_table(name), 0, 3000), 1500) as up:
        require_scored_as_exported(up, model)


def test_boosting_that_ranks_by_its_last_bits_is_sent_only_by_force_and_scored_as_exported(tmp_path: Path) -> None:
    """W461."""
    table, model = real_table("flchain"), GradientBoostingClassifier(random_state=0)
    table = drawn(table[(table.label == 0) | (np.arange(len(table)) % 5 == 0)], 506, 1500)
    with fitted_on_the_sample(tmp_path, model, table, 60) as up:
        with pytest.raises(tallyboard.ConversionError, match="differ so little"):
            up.teams[0].submit(model)
        with pytest.warns(tallyboard.TallyboardWarning, match="differ so little"):
            require_scored_as_exported(up, model, force=True)
        example = table.drop(columns="label")[:1].to_numpy("float32")
        require_scored_as_exported(up, to_onnx(model, example, options={"zipmap": False}, target_opset=17))


def test_a_refit_mends_bins_from_a_sample_with_ages_in_bands(tmp_path: Path) -> None:
    """W481."""
    table = SurvLoader().load_dataset("acath")["df"].sample(frac=1, random_state=0)
    records = table[["num_age"]].astype(float).assign(label=table.event.astype(int))
    own, others = records[:500], records[500:]
    model = GradientBoostingClassifier(n_estimators=50, random_state=0).fit(own[["num_age"]], own.label)
    named(own.assign(num_age=5 * (own.num_age / 5).round()), ["no", "yes"]).to_csv(tmp_path / "sample.csv", index=False)
    exact = roc_auc_score(others.label, model.predict_proba(others[["num_age"]])[:, 1])
    with running(tmp_path, others, ["no", "yes"], 'sample = "sample.csv"\n') as up:
        score = require_scored_as_exported(up, model, refit=require_scored_as_exported(up, model))
    assert score.metrics["auroc"] == pytest.approx(exact, abs=0.002)


def test_the_scored_model_is_kept_beside_its_receipt_and_is_the_same_submission(tmp_path: Path) -> None:
    model, kept = make_pipeline(StandardScaler(), LogisticRegression()), tmp_path / "first.model"
    with fitted_on_the_sample(tmp_path, model, drawn(real_table("nwtco"), 0, 1000), 500) as up:
        score = up.teams[0].submit(model, receipt=tmp_path / "first.receipt", progress=None)
        assert hashlib.sha256(kept.read_bytes()).hexdigest() == score.raw["model_sha256"]
        assert up.teams[0].verify(tmp_path / "first.receipt", kept).inference_checked
        assert up.teams[0].submit(kept, wait=False).number == score.number


@pytest.mark.parametrize(
    ("model", "seed"),
    [
        (GradientBoostingClassifier(n_estimators=50, random_state=0), 289),
        (RandomForestClassifier(50, random_state=0), 105),
    ],
)
def test_trees_on_finer_digits_than_their_scale_are_scored_as_exported(tmp_path: Path, model: Any, seed: int) -> None:
    """W462."""
    random = np.random.default_rng(seed)
    weight = random.choice(random.lognormal(4, 2, 400).clip(0, 50_000).round(2), 4000)
    age = random.integers(18, 90, 4000).astype(float)
    labels = (age / 30 - np.log1p(weight) / 3 + random.logistic(size=4000) > 4).astype(int)
    table = pd.DataFrame({"weight": weight, "age": age, "label": labels})
    with fitted_on_the_sample(tmp_path, model, table, 1000) as up:
        require_scored_as_exported(up, model)


@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_a_network_on_very_many_features_is_proved(tmp_path: Path) -> None:
    random = np.random.default_rng(1)
    genes = pd.DataFrame(random.normal(50, 1, (300, 600)).round(2)).add_prefix("gene")
    labels = (genes.iloc[:, :200].mean(axis=1) > 50).astype(int)
    model = make_pipeline(StandardScaler(), MLPClassifier([32], "tanh", max_iter=20, random_state=0))
    model.fit(genes[::2], labels[::2])
    with running(tmp_path, pd.concat([genes, labels.rename("label")], axis=1), ["no", "yes"], "") as up:
        require_proved_as_it_predicts(up, model, model.predict_proba(genes)[:, 1])


@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_a_network_that_is_nearly_too_large_is_proved(tmp_path: Path) -> None:
    pixels = pd.DataFrame(np.random.default_rng(1).integers(0, 256, (300, 784))).add_prefix("pixel")
    labels = (pixels.pixel0 > 127).astype(int)
    model = make_pipeline(MinMaxScaler(), MLPClassifier([660, 2600], max_iter=1, random_state=0)).fit(pixels, labels)
    with running(tmp_path, pd.concat([pixels, labels.rename("label")], axis=1), ["no", "yes"], "") as up:
        require_proved_as_it_predicts(up, model, model.predict_proba(pixels)[:, 1])


def test_xgboost_takes_a_column_of_truth_values(arteries: Consortium) -> None:
    features = arteries.records[["age", "aneurysm"]]
    model = small_xgboost().fit(features, arteries.records.label)
    require_proved_as_it_predicts(arteries, model, model.predict_proba(features)[:, 1])


def test_a_frozen_model_can_be_calibrated(arteries: Consortium) -> None:
    features, labels = arteries.records[["age", "aneurysm"]], arteries.records.label
    frozen = FrozenEstimator(small_forest().fit(features[::2], labels[::2]))
    model = CalibratedClassifierCV(frozen).fit(features[1::2], labels[1::2])
    require_proved_as_it_predicts(arteries, model, model.predict_proba(features)[:, 1])


def test_a_booster_that_may_train_on_keeps_its_best_iteration(arteries: Consortium) -> None:
    features, labels = arteries.records[["age", "ldl"]], arteries.records.label
    training, other = (lightgbm.Dataset(features[half::2], labels[half::2]) for half in (0, 1))
    settings = {"objective": "binary", "verbose": -1, "num_threads": 1, "early_stopping_round": 10}
    booster = lightgbm.train(settings, training, valid_sets=[other], keep_training_booster=True)
    require_proved_as_it_predicts(arteries, booster, booster.predict(features))


ADVICE: dict[str, Callable[[], Any]] = {
    "use a StandardScaler": lambda: after(
        one_hot(), make_pipeline(SimpleImputer(), QuantileTransformer(n_quantiles=4)), LogisticRegression(), ["sex"]
    ),
    "inside a CalibratedClassifierCV": lambda: CalibratedClassifierCV(text_first(LogisticRegression()), cv=2),
    "pools no infrequent values": lambda: after(
        OneHotEncoder(min_frequency=400, handle_unknown="infrequent_if_exist"),
        filled(),
        small_forest(),
        ["sex", "decade"],
    ),
    "submit the classifier within": lambda: text_first(FixedThresholdClassifier(LogisticRegression(), threshold=0.1)),
    "aneurysm is a number.*Leave it out": lambda: after(
        ordinal().set_params(unknown_value=-1), filled(), small_forest(), ["sex", "aneurysm"]
    ),
}


@pytest.mark.parametrize("advice", ADVICE)
def test_a_refusal_says_which_step_to_change(arteries: Consortium, advice: str) -> None:
    model = ADVICE[advice]().fit(arteries.records.drop(columns="label"), arteries.records.label)
    with pytest.raises(tallyboard.ConversionError, match=advice):
        arteries.teams[0].check(model)


def test_a_number_that_was_given_the_dtype_category_is_named(two: Consortium) -> None:
    features = two.records[["age", "ward"]].astype({"ward": int}).astype({"ward": "category"})
    for model in small_xgboost().set_params(enable_categorical=True), small_lightgbm():
        with pytest.raises(tallyboard.ConversionError, match=r"ward as categories|category to no column"):
            two.teams[0].check(model.fit(features, two.records.label), classes=["well", "ill"])


def test_xgboost_is_not_scored_on_a_guess_at_a_category_that_it_never_saw(wards: Consortium) -> None:
    """Given "burns" in a column's dtype, XGBoost answers as for "cardiac", the next name that it knows."""
    own = TRAINING[TRAINING.ward != "réanimation"]
    sample = wards.sample[wards.sample.ward != "réanimation"]
    model = small_xgboost().set_params(enable_categorical=True)
    model.fit(own[["age", "ward"]].astype({"ward": "category"}), own.label)
    with pytest.raises(tallyboard.ConversionError, match=r"never saw the category burns.*own_categories"):
        wards.teams[0].check(model, sample=sample)

    listed = {"ward": pd.CategoricalDtype(list(filter(str.isascii, WARDS)))}
    model.fit(own[["age", "ward"]].astype(listed), own.label)
    risks = model.predict_proba(sample[["age", "ward"]].astype(listed))[:, 1]
    auroc = roc_auc_score(sample.label == "yes", risks)
    checked = wards.teams[0].check(model, sample=sample, own_categories={"ward": {}})
    assert checked.metrics["auroc"] == pytest.approx(auroc, abs=0.002)


def test_a_feature_may_be_called_self(tmp_path: Path) -> None:
    records = plain_patients(2000, 2, 1).rename(columns={"ward": "self"})
    model = LogisticRegression().fit(features := records.drop(columns="label"), records.label)
    with running(tmp_path, records, ["no", "yes"], "") as up:
        score = up.teams[0].submit(model, sample=up.sample, progress=None)
    own = roc_auc_score(records.label, model.predict_proba(features)[:, 1])
    assert score.metrics["auroc"] == pytest.approx(own, abs=0.002)


def test_names_that_are_one_number_stay_apart(tmp_path: Path) -> None:
    """W530: 250.1 and 250.10 are two diagnoses."""
    codes, classes, random = ["250.1", "250.10", "038.9"], ["1.1", "1.10"], np.random.default_rng(0)
    records = pd.DataFrame({"age": random.integers(20, 95, 2000), "icd": random.choice(codes, 2000)})
    records["label"] = (records.age / 25 + 4 * (records.icd == "250.10") + random.logistic(size=2000) > 4).astype(int)
    with running(tmp_path, records, classes, f"columns.icd.categories = {codes}") as up:
        team = up.teams[0]
        sample = team.sample()
        assert (list(sample.icd), list(sample.label)) == (list(records.icd), list(up.sample.label))
        encoder = make_column_transformer((OneHotEncoder(), ["icd"]), remainder=StandardScaler())
        model = make_pipeline(encoder, LogisticRegression()).fit(features := sample[["age", "icd"]], sample.label)
        own = roc_auc_score(records.label, model.predict_proba(features)[:, 1])
        assert team.check(model, sample=sample).exact["auroc"] == pytest.approx(own, abs=0.002)
        assert team.submit(model, progress=None).metrics["auroc"] == pytest.approx(own, abs=0.002)

        merged = sample.astype({"icd": float})
        with pytest.raises(tallyboard.SetupError, match="dtype=str"):
            team.check(model, sample=merged)
        with pytest.raises(tallyboard.ConversionError, match="dtype=str"):
            team.check(model.fit(merged[["age", "icd"]], sample.label))
