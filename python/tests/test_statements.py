"""What a model does not keep, its team must state. It is refused with the words to add, and then scored rightly."""

import ast
import io
import re
from collections.abc import Callable, Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xgboost
from skl2onnx import to_onnx
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.frozen import FrozenEstimator
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import brier_score_loss, roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    FunctionTransformer,
    LabelEncoder,
    MaxAbsScaler,
    OneHotEncoder,
    OrdinalEncoder,
    StandardScaler,
    TargetEncoder,
)

import tallyboard

from consortium import Consortium, running

EFFECTS: dict[str, dict[str, float]] = {
    "support": {"None": -1.5, "Mask": 0, "Ventilator": 1},
    "grade": {"1": 0, "2": 0.7, "NA": -1.5},
    "admission": {"1": 1, "2": 0, "3": -1.5, "4": 0.5},
    "habit": {"never smoked": -1, "smokes": 0.5, "N/A": 1.5, "pipe": 0},
}
NUMBERS = ["age", "prior", "lactate"]
TERMS = "".join(f"columns.{name}.categories = {list(effects)}\n" for name, effects in EFFECTS.items())
TERMS += "columns.habit.missing = true\ncolumns.lactate.missing = true\n"


def drawn(count: int, seed: int) -> pd.DataFrame:
    """Only habit and lactate have gaps."""
    random = np.random.default_rng(seed)
    table = pd.DataFrame({"age": random.integers(18, 96, count), "prior": random.poisson(0.8, count)})
    table["lactate"] = pd.Series(random.lognormal(0.5, 0.6, count).round(1)).mask(random.random(count) < 0.3)
    odds = 0.03 * (table.age - 55) + 0.5 * table.prior - (table.prior == 0) + table.lactate.fillna(3) / 2 - 1
    for name, effects in EFFECTS.items():
        table[name] = pd.Series(random.choice(list(effects), count))
        table[name] = table[name].mask((random.random(count) < 0.15) & (name == "habit"))
        odds += table[name].map(effects).fillna(2)
    return table.assign(label=(odds + random.logistic(size=count) > 0).astype(int))


TRAINING, TEST = drawn(3000, 1), drawn(2000, 2)
Y = TRAINING.label
Shape = Callable[[pd.DataFrame], Any]


@pytest.fixture(scope="module")
def up(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    with running(tmp_path_factory.mktemp("stated"), TEST, ["no", "yes"], TERMS) as started:
        yield started


def refusal(up: Consortium, model: Any, words: str, **stated: Any) -> str:
    """Neither force nor to_onnx gets round it."""
    team = up.teams[0]
    with pytest.raises(tallyboard.ConversionError, match=words):
        tallyboard.to_onnx(model, team.challenge(), force=True, **stated)
    with pytest.raises(tallyboard.ConversionError, match=words) as refused:
        team.submit(model, force=True, **stated)
    return str(refused.value)


def first_words(said: str, key: str) -> dict[str, Any]:
    """Returns the first statement that a refusal offers, as a user would paste it."""
    found = re.search(key + r"=(\{.*?\}\}|\[.*?\]|'\w+'|True)", said)
    assert found, said
    return {key: ast.literal_eval(found[1])}


def require_right(up: Consortium, model: Any, risks: Any, **stated: Any) -> None:
    figures = up.teams[0].check(model, **stated).exact
    assert figures["auroc"] == pytest.approx(roc_auc_score(TEST.label, risks), abs=0.0005)
    assert figures["brier"] == pytest.approx(brier_score_loss(TEST.label, risks), abs=0.0002)


def fitted(model: Any, shape: Shape, **options: Any) -> tuple[Any, Any]:
    """Returns the model, and its risks for the hospitals' records in the shape that it was fitted on."""
    return model.fit(shape(TRAINING), Y, **options), model.predict_proba(shape(TEST))[:, 1]


def as_pandas_reads(*columns: str) -> Shape:
    return lambda table: pd.read_csv(io.StringIO(table[["age", *columns]].to_csv(index=False)))


def encoded(column: str, *steps: Any, last: Any = None) -> Any:
    first = make_column_transformer((make_pipeline(*steps), [column]), remainder=StandardScaler())
    return make_pipeline(first, LogisticRegression() if last is None else last)


def one_hot() -> Any:
    return OneHotEncoder(handle_unknown="ignore", sparse_output=False)


def forest() -> Any:
    return RandomForestClassifier(9, max_depth=4, random_state=0)


def xgb(**options: Any) -> Any:
    return xgboost.XGBClassifier(n_estimators=15, max_depth=3, n_jobs=1, **options)


def lgb(**options: Any) -> Any:
    return lightgbm.LGBMClassifier(n_estimators=15, num_leaves=8, n_jobs=1, verbose=-1, **options)


def catboost(*text: str) -> Any:
    kind = pytest.importorskip("catboost").CatBoostClassifier
    return kind(40, depth=3, cat_features=list(text), verbose=0, allow_writing_files=False, thread_count=1)


ENCODERS: dict[str, Callable[[str], Any]] = {
    "one-hot": lambda column: encoded(column, one_hot()),
    "strict one-hot": lambda column: encoded(column, OneHotEncoder(drop="first")),
    "ordinal": lambda column: encoded(
        column, OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1), last=forest()
    ),
    "target": lambda column: encoded(column, TargetEncoder()),
    "commonest": lambda column: encoded(column, SimpleImputer(strategy="most_frequent"), one_hot()),
    "constant": lambda column: encoded(column, SimpleImputer(strategy="constant"), one_hot()),
}


@pytest.mark.parametrize("kind", ENCODERS)
@pytest.mark.parametrize("column", ["support", "grade", "habit"])
def test_a_category_that_pandas_read_as_a_gap(up: Consortium, column: str, kind: str) -> None:
    model, risks = fitted(ENCODERS[kind](column), as_pandas_reads(column))
    said = refusal(up, model, f"of {column}, which may have been read as gaps")
    require_right(up, model, risks, **first_words(said, "own_categories"))


@pytest.mark.parametrize("make", [lambda: encoded("support", one_hot()), lambda: catboost("support")])
@pytest.mark.parametrize("word", ["missing", "nan", "no support"])
def test_a_category_that_was_read_as_a_gap_and_filled(up: Consortium, make: Any, word: str) -> None:
    model, risks = fitted(make(), lambda table: as_pandas_reads("support")(table).fillna(word))
    refusal(up, model, "own_categories={'support'")
    require_right(up, model, risks, own_categories={"support": {"None": word}})


@pytest.mark.parametrize("make", [lgb, HistGradientBoostingClassifier])
def test_trees_that_take_an_unseen_category_for_a_gap_need_no_word(up: Consortium, make: Any) -> None:
    require_right(up, *fitted(make(), lambda t: as_pandas_reads("support")(t).astype({"support": "category"})))


@pytest.mark.parametrize("kind", ["ordinal", "imputed", "lightgbm", "xgboost"])
def test_a_listed_category_may_never_have_been_seen(up: Consortium, kind: str) -> None:
    # In the middle, XGBoost's splits name it although no record had it.
    listed = ["Mask", "None", "Ventilator"] if kind == "xgboost" else ["Mask", "Ventilator", "None"]
    unknown = {"handle_unknown": "use_encoded_value", "unknown_value": -1}
    model = {
        "ordinal": encoded("support", OrdinalEncoder(categories=[listed], **unknown)),
        "imputed": encoded("support", SimpleImputer(strategy="most_frequent"), OneHotEncoder(categories=[listed])),
        "lightgbm": lgb(),
        "xgboost": xgb(enable_categorical=True, max_cat_to_onehot=10),
    }[kind]
    dtype = object if hasattr(model, "steps") else pd.CategoricalDtype(listed, ordered=kind == "lightgbm")
    model, risks = fitted(model, lambda table: as_pandas_reads("support")(table).astype({"support": dtype}))
    require_right(up, model, risks, **first_words(refusal(up, model, "a list with 'None'"), "own_categories"))
    model, risks = fitted(model, lambda table: table[["age", "support"]].astype({"support": dtype}))
    require_right(up, model, risks, own_categories={"support": {}})


@pytest.mark.parametrize("dtype", [bool, int, "category"])
def test_categories_that_are_truth_values(tmp_path: Path, dtype: Any) -> None:
    table = TEST[["age", "label"]].assign(masked=np.where(TEST.support == "Mask", "TRUE", "FALSE"))
    model = lgb() if dtype == "category" else xgb()
    model, risks = fitted(model, lambda t: t[["age"]].assign(masked=(t.support == "Mask").astype(dtype)))
    with running(tmp_path, table, ["no", "yes"], 'columns.masked.categories = ["TRUE", "FALSE"]') as up:
        require_right(up, model, risks)


def test_catboosts_other_meanings_are_named(up: Consortium) -> None:
    model, risks = fitted(catboost(), lambda table: table[NUMBERS])
    library = pytest.importorskip("catboost")
    model.save_model("saved.cbm")
    plain = library.CatBoost().load_model("saved.cbm")
    refusal(up, plain, "to_classifier")
    require_right(up, library.to_classifier(plain), risks)
    model.set_probability_threshold(0.2)
    refusal(up, model, "set_probability_threshold")


def test_numbers_beside_a_category_that_was_read_as_a_gap(up: Consortium) -> None:
    model, risks = fitted(forest(), as_pandas_reads("grade"))
    require_right(up, model, risks, **first_words(refusal(up, model, "may be 'NA'"), "own_categories"))


def test_xgboost_is_not_scored_on_a_category_that_it_never_saw(up: Consortium) -> None:
    model = xgb(enable_categorical=True)
    model, risks = fitted(model, lambda t: as_pandas_reads("support")(t).astype({"support": "category"}))
    said = refusal(up, model, "never saw the category None of support")
    require_right(up, model, risks, **first_words(said, "own_categories"))


@pytest.mark.parametrize("make", [lambda: encoded("habit", one_hot()), lambda: catboost("habit")])
@pytest.mark.parametrize(
    "own",
    [
        {None: "keine Angabe"},
        {None: "unknown"},
        {None: "missing", "never smoked": "never_smoked"},
        {None: "missing", "never smoked": "unknown", "pipe": "cigar"},
    ],
    ids=str,
)
def test_a_word_of_the_models_own(up: Consortium, make: Any, own: dict[str | None, str]) -> None:
    """F420, F422, F580"""
    model, risks = fitted(make(), lambda t: t[["age"]].assign(habit=t.habit.fillna(own[None]).replace(own)))
    refusal(up, model, "Spell them.*own_categories={'habit'")
    require_right(up, model, risks, own_categories={"habit": own})


def test_a_word_for_a_gap_that_an_imputer_never_gets(up: Consortium) -> None:
    """F421"""
    model, risks = fitted(ENCODERS["commonest"]("habit"), lambda t: t[["age", "habit"]].fillna("missing"))
    refusal(up, model, "own word or code", **first_words(refusal(up, model, "no word for a gap"), "own_categories"))
    require_right(up, model, risks, own_categories={"habit": {None: "missing"}})


@pytest.mark.parametrize("make", [lambda: encoded("habit", one_hot()), lambda: catboost("habit")])
def test_other_categories_are_asked_about_only_if_the_model_lacks_one(up: Consortium, make: Any) -> None:
    """F423, F653"""
    own, test = (table[["age", "habit"]].fillna("missing") for table in (TRAINING, TEST))
    own.loc[:999, "habit"] = np.repeat([f"own {i}" for i in range(50)], 20)
    model = make().fit(own, Y)
    require_right(up, model, model.predict_proba(test)[:, 1])
    model = make().fit(own.replace("pipe", "smokes"), Y)
    refusal(up, model, "no word for 'pipe'")
    require_right(up, model, model.predict_proba(test)[:, 1], own_categories={"habit": {}})


def codes(table: pd.DataFrame) -> pd.DataFrame:
    """As R passes a factor, or as cat.codes gives it."""
    return table[["age"]].assign(admission=table.admission.astype(int) - 1)


CODES = {"own_categories": {"admission": {"1": 0, "2": 1, "3": 2, "4": 3}}}


@pytest.mark.parametrize("types", [["q", "c"], ["int", "c"]])
def test_xgboost_keeps_no_names_for_a_factors_codes(up: Consortium, types: list[str]) -> None:
    def matrix(table: pd.DataFrame) -> xgboost.DMatrix:
        about: Any = {"feature_names": ["age", "admission"], "feature_types": types, "enable_categorical": True}
        return xgboost.DMatrix(codes(table).to_numpy(), table.label, **about)

    xgboost.train({"objective": "binary:logistic", "nthread": 1}, matrix(TRAINING), 9).save_model("saved.json")
    booster, estimator = xgboost.Booster(model_file="saved.json"), xgboost.XGBClassifier()
    estimator.load_model("saved.json")
    for model in booster, estimator:
        assert first_words(refusal(up, model, "no names for its codes"), "own_categories") == CODES
        require_right(up, model, booster.predict(matrix(TEST)), dense=True, **CODES)


@pytest.mark.parametrize("kind", ["lightgbm", "histogram", "catboost", "one-hot"])
def test_codes_that_a_model_has_seen_are_not_taken_for_the_challenges_numbers(up: Consortium, kind: str) -> None:
    model, risks = {
        "lightgbm": lambda: fitted(lgb(), codes, categorical_feature=["admission"]),
        "histogram": lambda: fitted(HistGradientBoostingClassifier(categorical_features=["admission"]), codes),
        "catboost": lambda: fitted(catboost("admission"), codes),
        "one-hot": lambda: fitted(encoded("admission", one_hot()), codes),
    }[kind]()
    said = refusal(up, model, "in admission, which the challenge lacks")
    assert first_words(said, "own_categories") == {"own_categories": {"admission": dict.fromkeys("1234", ...)}}
    require_right(up, model, risks, **CODES)


def test_lightgbm_may_take_the_challenges_numbers_for_categories(up: Consortium) -> None:
    require_right(up, *fitted(lgb(), lambda t: t[["age", "admission"]].astype(int), categorical_feature=["admission"]))


@pytest.mark.parametrize("is_ordered", [False, True])
def test_lightgbms_categories_are_not_given_to_another_column(up: Consortium, is_ordered: bool) -> None:
    own = TRAINING[["admission"]].astype(int).assign(prior=pd.Categorical(TRAINING.prior.clip(1, 4), None, is_ordered))
    refusal(up, lgb().fit(own, Y), "give the dtype category to the columns admission")


@pytest.mark.parametrize("make", [lambda: xgb(enable_categorical=True), lgb, HistGradientBoostingClassifier])
def test_codes_within_a_wrapper_are_refused_by_name(up: Consortium, make: Any) -> None:
    own = TRAINING[["age", "admission"]].astype(int).astype({"admission": "category"})
    first = make_column_transformer((StandardScaler(), ["age"]), remainder="passthrough").set_output(transform="pandas")
    for model in CalibratedClassifierCV(make(), cv=2), make_pipeline(first, make()):
        refusal(up, model.fit(own, Y), "codes categories by itself")


def test_a_wrapper_hides_no_codes(up: Consortium) -> None:
    told = xgb(enable_categorical=True, feature_types=["float", "c"]).fit(codes(TRAINING), Y)
    model, _ = fitted(CalibratedClassifierCV(FrozenEstimator(told)), codes)
    refusal(up, model, "codes categories by itself")
    inner = make_pipeline(make_column_transformer((one_hot(), [1]), remainder="passthrough"), forest())
    for model in inner, FrozenEstimator(lgb().fit(codes(TRAINING), Y, categorical_feature=["admission"])):
        model, risks = fitted(CalibratedClassifierCV(model, cv=2), codes)
        refusal(up, model, "own_categories={'admission'")
        require_right(up, model, risks, **CODES)


def test_catboosts_columns_and_codes_may_both_be_stated(up: Consortium) -> None:
    model, risks = fitted(catboost("V2"), lambda table: codes(table).set_axis(["V1", "V2"], axis=1))
    require_right(up, model, risks, features=["age", "admission"], **CODES)


def test_a_number_for_each_category_may_be_stated(up: Consortium) -> None:
    numbers = {"None": 0, "Mask": 1, "Ventilator": 2}
    model, risks = fitted(LogisticRegression(), lambda t: t[["age"]].assign(support=t.support.map(numbers)))
    require_right(up, model, risks, **first_words(refusal(up, model, "takes support as a number"), "own_categories"))


@pytest.mark.parametrize("kind", ["forest", "one-hot", "boosting", "catboost"])
def test_codes_need_one_for_the_gaps_too(up: Consortium, kind: str) -> None:
    numbers: dict[str | None, int] = {name: code for code, name in enumerate(EFFECTS["habit"])}
    makers: dict[str, Callable[[], Any]] = {
        "forest": forest,
        "one-hot": lambda: encoded("habit", one_hot()),
        "boosting": lambda: HistGradientBoostingClassifier(max_iter=15, categorical_features=["habit"]),
        "catboost": lambda: catboost("habit"),
    }
    model, risks = fitted(
        makers[kind](), lambda t: t[["age"]].assign(habit=t.habit.map(numbers).fillna(-1).astype(int))
    )
    refusal(up, model, "none for its gaps", own_categories={"habit": numbers})
    require_right(up, model, risks, own_categories={"habit": numbers | {None: -1}})


def test_a_word_for_one_category_says_nothing_of_the_gaps(up: Consortium) -> None:
    own: dict[str | None, str] = {"pipe": "cigar"}
    model, risks = fitted(encoded("habit", one_hot()), lambda t: t[["age", "habit"]].replace(own).fillna("unknown"))
    refusal(up, model, "none for its gaps", own_categories={"habit": own})
    require_right(up, model, risks, own_categories={"habit": own | {None: "unknown"}})


def test_a_first_category_that_was_read_as_a_gap_hides_no_sparse_matrix(up: Consortium) -> None:
    first = make_column_transformer((OneHotEncoder(), ["support"]), remainder="passthrough", sparse_threshold=1)
    model, _ = fitted(make_pipeline(first, xgb()), as_pandas_reads("support"))
    refusal(up, model, "sparse_output=False", own_categories={"support": {"None": None}})


def test_an_array_has_neither_names_nor_codes(up: Consortium) -> None:
    model, risks = fitted(forest(), lambda table: codes(table).to_numpy()[:, ::-1])
    refusal(up, model, "Name its columns, in order, with features=")
    refusal(up, model, "fitted on an array.*admission", features=["admission", "age"])
    require_right(up, model, risks, features=["admission", "age"], **CODES)


def test_columns_under_other_names_may_be_stated(up: Consortium) -> None:
    model, risks = fitted(lgb(), lambda table: table[["prior", "age"]].set_axis(["V1", "V2"], axis=1))
    refusal(up, model, "takes V1, V2.*features=")
    require_right(up, model, risks, features=["prior", "age"])


def test_an_arrays_order_is_not_assumed(tmp_path: Path) -> None:
    """F802: scikit-learn calls an array's columns x0, x1 and so on."""
    table = TEST[["age", "prior", "label"]].set_axis(["X1", "X2", "label"], axis=1)
    first = make_column_transformer((StandardScaler(), [1]), remainder="passthrough", verbose_feature_names_out=False)
    model = make_pipeline(first.set_output(transform="pandas"), LogisticRegression())
    model, risks = fitted(model, lambda t: t[["age", "prior"]].to_numpy())
    with running(tmp_path, table, ["no", "yes"], "") as up:
        require_right(up, model, risks, **first_words(refusal(up, model, "order of the features"), "features"))


@pytest.mark.parametrize("classes", [["survived", "died"], ["benign", "malignant"], ["TRUE", "FALSE"], ["1", "0"]])
def test_numbers_for_classes_are_not_taken_for_their_places(tmp_path: Path, classes: list[str]) -> None:
    """A LabelEncoder gives 0 to those who died, and in scikit-learn's table of tumours 0 is malignant."""
    x, test = TRAINING[["age", "prior"]], TEST[["age", "prior"]]
    with running(tmp_path, test.assign(label=TEST.label), classes, "") as up:
        model = xgb().fit(x, Y)
        risks = model.predict_proba(test)[:, 1]
        require_right(up, model, risks, **first_words(refusal(up, model, f"0 is {classes[0]}"), "classes"))
        require_right(up, xgb().fit(x, 1 - Y), risks, classes=classes[::-1])


def test_three_classes_in_an_encoders_order(three: Consortium) -> None:
    x, encoder = three.records.drop(columns="label"), LabelEncoder().fit(three.sample.label)
    model = xgb().fit(x, encoder.transform(three.sample.label))
    refusal(three, model, r"classes=\['low', 'medium', 'high'\].*LabelEncoder")
    score = three.teams[0].submit(model, sample=three.sample, classes=encoder.classes_, progress=None)
    places = [["low", "medium", "high"].index(name) for name in encoder.inverse_transform(model.predict(x))]
    assert score.matrix.to_numpy().tolist() == three.matrix(places)


def test_a_booster_that_stopped_early_has_two_meanings(up: Consortium) -> None:
    own, other, test = (xgboost.DMatrix(t[NUMBERS], t.label) for t in (TRAINING[:2000], TRAINING[2000:], TEST))
    settings: Any = {"evals": [(other, "other")], "early_stopping_rounds": 40, "verbose_eval": False}
    xgboost.train({"objective": "binary:logistic", "nthread": 1}, own, 200, **settings).save_model("saved.ubj")
    booster, estimator = xgboost.Booster(model_file="saved.ubj"), xgboost.XGBClassifier()
    estimator.load_model("saved.ubj")
    refusal(up, booster, "stopped early.*iterations='best'.*iterations='all'")
    best = estimator.predict_proba(TEST[NUMBERS])[:, 1]
    require_right(up, estimator, best)
    for model in booster, estimator:
        require_right(up, model, best, iterations="best")
        require_right(up, model, booster.predict(test), iterations="all")
    assert booster.attr("best_iteration") == estimator.get_booster().attr("best_iteration") is not None


def test_xgboost_may_have_been_fitted_on_a_sparse_matrix(up: Consortium) -> None:
    names = ["age", "prior"]
    sparse = scipy.sparse.csr_matrix(TRAINING[names].to_numpy(float))
    booster = xgboost.train({"objective": "binary:logistic"}, xgboost.DMatrix(sparse, Y, feature_names=names), 5)
    for model in booster, xgb().fit(sparse, Y), make_pipeline(MaxAbsScaler(), xgb()).fit(sparse, Y):
        refusal(up, model, "sparse matrix.*dense=True", features=names)
    require_right(up, *fitted(xgb(), lambda table: table[names].to_numpy()), features=names, dense=True)


def test_a_refusal_asks_everything_at_once(two: Consortium) -> None:
    model = xgb().fit(two.records.drop(columns="label").to_numpy(), two.records.label)
    said = refusal(two, model, "leaves these open")
    stated = first_words(said, "features") | first_words(said, "classes") | first_words(said, "dense")
    assert two.teams[0].check(model, **stated).metrics["auroc"] > 0.8


@pytest.mark.parametrize(
    ("stated", "words"),
    [
        ({"own_categories": ["habit"]}, "a dict for each feature"),
        ({"own_categories": {"age": {}}}, "age, which has no categories"),
        ({"own_categories": {"habit": {"smoker": "smokes"}}}, "'smoker' for habit, whose categories"),
        ({"own_categories": {"habit": {"smokes": "smoker"}}}, "'smoker' for habit, where the model knows"),
        ({"classes": ["no", "maybe"]}, "must name each"),
        ({"classes": "no"}, "takes a list"),
        ({"features": ["age", "age"]}, "twice"),
        ({"iterations": 7}, "'best' or 'all'"),
    ],
)
def test_a_statement_that_cannot_be_true_is_refused(up: Consortium, stated: Any, words: str) -> None:
    model, _ = fitted(encoded("habit", one_hot()), lambda table: table[["age", "habit"]])
    with pytest.raises(tallyboard.TallyboardError, match=words):
        up.teams[0].check(model, **stated)


def test_a_file_takes_no_statement_that_it_would_ignore(up: Consortium) -> None:
    file = tallyboard.to_onnx(forest().fit(TRAINING[NUMBERS], Y), up.teams[0].challenge())
    with pytest.raises(tallyboard.SetupError, match="classes= is for a fitted model"):
        up.teams[0].check(file, classes=["yes", "no"])


def test_the_manuals_recipe_exports_a_forest_with_its_gaps(up: Consortium) -> None:
    page = (Path(__file__).parents[2] / "docs/reference/models.md").read_text()
    recipe = page.split("## Exporting")[1].split("```python\n")[1].split("```")[0]
    model, risks = fitted(forest(), lambda table: table[NUMBERS])
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TALLYBOARD_TRUST", str(up.teams[0].trust))
        exec(recipe, {"model": model})
    require_right(up, "model.onnx", risks)


@pytest.mark.parametrize(
    ("first", "is_lost"),
    [
        (FunctionTransformer(), True),
        (StandardScaler(), True),
        (make_column_transformer((SimpleImputer(), [0, 1]), remainder="passthrough"), True),
        (make_column_transformer((SimpleImputer(), [2]), remainder="passthrough"), False),
        (SimpleImputer(), False),
    ],
)
def test_trees_whose_gaps_an_old_converter_lost_are_stopped(tmp_path: Path, first: Any, is_lost: bool) -> None:
    model, risks = fitted(make_pipeline(first, forest()), lambda table: table[NUMBERS].to_numpy("float32"))
    file = to_onnx(model, np.zeros((1, 3), "float32"))
    with running(tmp_path, TEST[[*NUMBERS, "label"]], ["no", "yes"], "columns.lactate.missing = true") as up:
        up.teams[0].check(file)
        file.producer_version = "1.20.0"
        for attribute in (a for node in file.graph.node for a in node.attribute if "missing_value_tracks" in a.name):
            attribute.ints[:] = [0] * len(attribute.ints)
        with pytest.raises(tallyboard.BadModel, match="every missing value") if is_lost else nullcontext():
            require_right(up, file, risks)


@pytest.mark.parametrize("cell", ["<0.5", "high", float("inf"), [1, 2], pd.Timestamp(0), 1j], ids=str)
def test_a_cell_of_a_sample_that_is_no_number_is_named(up: Consortium, cell: Any) -> None:
    model, sample = forest().fit(TRAINING[NUMBERS], Y), up.sample.astype({"lactate": object})
    sample.at[3, "lactate"] = cell
    for given in model, tallyboard.to_onnx(model, up.teams[0].challenge()):
        with pytest.raises(tallyboard.SetupError, match=r"row 4.*lactate"):
            up.teams[0].submit(given, sample=sample)


def test_a_sample_is_read_as_its_file_would_be(up: Consortium) -> None:
    model, risks = fitted(forest(), lambda table: table[NUMBERS])
    require_right(up, model, risks, sample=up.sample.astype(object).fillna({"lactate": "."}).astype({"age": str}))
    require_right(up, model, risks, sample=up.sample.convert_dtypes().set_index(up.sample.prior))


def test_no_other_librarys_error_escapes(up: Consortium) -> None:
    team, model = up.teams[0], forest().fit(TRAINING[NUMBERS], Y)
    unfitted = [xgb(), lgb(), xgboost.Booster(), lightgbm.CVBooster(), encoded("habit", one_hot()), type(model)]
    calls: list[dict[str, Any]] = [{"model": each} for each in [*unfitted, None, [model], {1: model}, "a\0b"]]
    table: Any = up.sample
    samples = [table[:0], table.to_numpy(), table.age, table.to_dict(), table.T, "", b"age"]
    samples += [pd.concat([table] * 2, axis=1), pd.concat({"a": table}, axis=1), table.assign(label=[[]] * len(table))]
    others = [("bins", 7), ("bins", {"a": np.ones(2)}), ("title", "a\0b"), ("refit", "last"), ("outputs", 3)]
    calls += [{"model": model, key: value} for key, value in [*others, *(("sample", each) for each in samples)]]
    for call in calls:
        with pytest.raises(tallyboard.TallyboardError):
            team.submit(**call)


@pytest.mark.parametrize(
    ("shape", "own"),
    [
        (lambda t: as_pandas_reads("habit")(t).fillna("unknown"), {"N/A": None}),
        (lambda t: as_pandas_reads("habit")(t).fillna("unknown"), {"N/A": "unknown"}),
        (lambda t: t[["age", "habit"]].replace({"N/A": "missing"}).fillna("unknown"), {"N/A": "missing"}),
    ],
)
def test_no_word_for_a_category_settles_the_gaps(up: Consortium, shape: Shape, own: dict[str | None, Any]) -> None:
    model, risks = fitted(encoded("habit", one_hot()), shape)
    refusal(up, model, "none for its gaps", own_categories={"habit": own})
    require_right(up, model, risks, own_categories={"habit": own | {None: "unknown"}})


@pytest.mark.parametrize("own", [{"N/A": None}, {"N/A": None, None: "unknown"}])
def test_a_category_that_was_read_as_a_gap_is_not_given_the_gaps_word(up: Consortium, own: dict[Any, Any]) -> None:
    model, _ = fitted(encoded("habit", one_hot()), lambda t: as_pandas_reads("habit")(t.fillna({"habit": "unknown"})))
    refusal(up, model, "as a gap, while the model also knows 'unknown'", own_categories={"habit": own})


def test_a_word_beside_a_category_that_was_read_as_a_gap_may_be_another_categorys(up: Consortium) -> None:
    model, risks = fitted(encoded("habit", one_hot()), lambda t: as_pandas_reads("habit")(t).replace({"pipe": "cigar"}))
    require_right(up, model, risks, own_categories={"habit": {"N/A": None, "pipe": "cigar"}})
    up.teams[0].check(model, own_categories={"habit": {"N/A": None, None: None}})
