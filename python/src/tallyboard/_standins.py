"""Rewrites models that no converter knows as scikit-learn regressors that give the same numbers.

Most survival models are a linear predictor or a sum of trees, and so are models with several labels. A stand-in
is only converted, and never run: the check of a conversion compares with the original's own predictions.
"""

import copy
import json
from typing import Any

import numpy as np
import onnx
import pandas as pd

from tallyboard.errors import ConversionError

_LINEAR = ("CoxPHSurvivalAnalysis", "CoxnetSurvivalAnalysis", "ComponentwiseGradientBoostingSurvivalAnalysis")
_GENERALISED = ("PoissonRegressor", "GammaRegressor", "TweedieRegressor")
_LOG_LINK = ("count:poisson", "reg:gamma", "reg:tweedie", "survival:cox", "survival:aft")


def library(thing: Any) -> str:
    return type(thing).__module__.partition(".")[0]


def last_step(model: Any) -> Any:
    return last_step(model.steps[-1][1]) if hasattr(model, "steps") else model


def parts_of(model: Any) -> list[Any]:
    """Returns a copy of a model, and then copies of every object in it."""
    parts: dict[int, Any] = {}
    return [copy.deepcopy(model, parts), *parts.values()]


def with_last_step(model: Any, step: Any) -> Any:
    """Returns a pipeline that shares all its other steps with this one, or else the step itself."""
    if not hasattr(model, "steps"):
        return step
    changed, (name, last) = copy.copy(model), model.steps[-1]
    changed.steps = [*model.steps[:-1], (name, with_last_step(last, step))]
    return changed


def without_searches(model: Any) -> Any:
    """Returns the model that a search found, also where the search is a pipeline's last step."""
    last = last_step(model)
    return without_searches(with_last_step(model, last.best_estimator_)) if hasattr(last, "best_estimator_") else model


def unwrapped(model: Any) -> Any:
    """Returns a model whose last step is the one that predicts, where a wrapper only passes on its answers."""
    last = last_step(model)
    kind = type(last).__name__
    if kind in ("RFE", "RFECV"):
        from sklearn.feature_selection import VarianceThreshold
        from sklearn.pipeline import make_pipeline

        choice = VarianceThreshold()  # the simplest selector, which keeps each column whose variance is above 0
        choice.variances_, choice.n_features_in_ = last.support_.astype(float), last.n_features_in_
        within = make_pipeline(choice, last.estimator_)
    elif kind in ("FrozenEstimator", "SelfTrainingClassifier", "RANSACRegressor"):
        within = last.estimator if kind == "FrozenEstimator" else last.estimator_
    else:
        return model
    return unwrapped(without_searches(with_last_step(model, within)))


def without_skipped_steps(model: Any) -> Any:
    """Returns a model in which no pipeline, however deep, has a step that is None or "passthrough"."""
    if library(model) != "sklearn" and not hasattr(model, "steps"):
        return model
    from sklearn.pipeline import Pipeline
    from sklearn.preprocessing import FunctionTransformer

    parts = parts_of(model)
    pipelines = [part for part in parts if isinstance(part, Pipeline) and any(_is_skipped(s) for _, s in part.steps)]
    for each in pipelines:
        each.steps = [pair for pair in each.steps if not _is_skipped(pair[1])] or [("same", FunctionTransformer())]
    return parts[0] if pipelines else model


def _is_skipped(step: Any) -> bool:
    return all(_is_skipped(s) for _, s in step.steps) if hasattr(step, "steps") else step in (None, "passthrough")


def given_the_records(model: Any) -> list[Any]:
    """Returns the fitted models to which a wrapper hands on its records as they are."""
    if type(model).__name__ == "FrozenEstimator":
        return [model.estimator]
    if hasattr(model, "steps"):
        return [step for _, step in model.steps if not _is_skipped(step)][:1]
    if hasattr(model, "transformer_list"):
        return [branch for _, branch in model.transformer_list if branch != "drop" and not _is_skipped(branch)]
    if hasattr(model, "calibrated_classifiers_"):
        return [each.estimator for each in model.calibrated_classifiers_]
    if type(model).__name__.startswith(("Voting", "Stacking", "OneVs", "MultiOutput")):
        return list(getattr(model, "estimators_", []))
    return [getattr(model, name) for name in ("best_estimator_", "regressor_") if hasattr(model, name)]


def first_steps(model: Any) -> list[Any]:
    """Returns the innermost of those, through every wrapper."""
    return [step for within in given_the_records(model) for step in first_steps(within)] or [model]


def simplified(model: Any) -> Any:
    """Returns a copy that predicts the same, without the wrappers and settings that would cost it a file or a proof."""
    parts = parts_of(model)
    for part in parts:
        if type(part).__name__ == "_CalibratedClassifier":
            part.estimator = unwrapped(without_searches(part.estimator))
        elif type(part).__name__ == "PCA" and part.whiten and hasattr(part, "components_"):
            part.whiten, part.components_ = False, part.components_ / np.sqrt(part.explained_variance_)[:, None]
    return parts[0]


def one_for_each_target(model: Any) -> list[Any]:
    """Returns the models within one that fits each target apart, each after the same first steps, or else only it."""
    last = last_step(model)
    if type(last).__name__ in ("MultiOutputClassifier", "MultiOutputRegressor") or getattr(last, "multilabel_", False):
        return [with_last_step(model, part) for part in last.estimators_]
    if hasattr(last, "get_booster") and (parts := _xgboost_by_target(last)):
        return [with_last_step(model, part) for part in parts]
    return [model]


def _xgboost_by_target(model: Any) -> list[Any]:
    saved = json.loads(model.get_booster().save_raw("json"))
    settings, forest = saved["learner"]["learner_model_param"], saved["learner"]["gradient_booster"].get("model", {})
    targets, trees, owners = int(settings["num_target"]), forest.get("trees"), forest.get("tree_info")
    if targets == 1 or not trees or max(owners) == 0:
        return []
    parts, bases = [], np.broadcast_to(json.loads(settings["base_score"]), targets).tolist()
    for target in range(targets):
        own = [tree for tree, owner in zip(trees, owners, strict=True) if owner == target]
        forest.update(trees=[tree | {"id": i} for i, tree in enumerate(own)], tree_info=[0] * len(own))
        forest["iteration_indptr"] = list(range(0, len(own) + 1, len(own) // (len(forest["iteration_indptr"]) - 1)))
        forest["gbtree_model_param"]["num_trees"] = str(len(own))
        settings.update(num_target="1", base_score=f"[{bases[target]}]")
        parts.append(copy.deepcopy(model))
        parts[-1].get_booster().load_model(bytearray(json.dumps(saved), "utf-8"))
    return parts


class Cox:
    """A lifelines CoxPHFitter, with the attributes of an estimator."""

    def __init__(self, fitter: Any) -> None:
        if type(fitter).__name__ != "CoxPHFitter" or fitter.formula or fitter.strata:
            raise ConversionError("of lifelines' models, give a CoxPHFitter that has no formula and no strata")
        self.fitter, self.feature_names_in_ = fitter, list(fitter.params_.index)

    def predict(self, records: pd.DataFrame) -> Any:
        return self.fitter.predict_log_partial_hazard(records)


def predict_numbers(model: Any, records: Any, is_time: bool) -> Any:
    """Returns what the converted model is to give: numbers, or risks, which are higher for an earlier event."""
    last = last_step(model)
    if is_time and (objective := _objective(last)).startswith("survival:"):
        return np.log(model.predict(records)) * (-1 if objective == "survival:aft" else 1)
    if not hasattr(model, "predict_proba") or getattr(last, "classes_", None) is None:
        return model.predict(records)
    risks = model.predict_proba(records)
    return np.column_stack([each[:, 1] for each in risks]) if isinstance(risks, list) else risks


def has_only_margins(model: Any) -> bool:
    return hasattr(model, "decision_function") and not hasattr(model, "predict_proba")


def as_classifier(model: Any) -> Any:
    """Returns a logistic regression in place of a linear classifier whose own converter gives another form, or none.

    A margin, as an SVM's, is no probability, and only its order counts. Large ones would all be a risk of 1, so they
    are taken as distances from the boundary.
    """
    from sklearn.linear_model import LogisticRegression

    if _is_gblinear(model):
        linear = LogisticRegression()
        linear.coef_, linear.intercept_ = _gblinear_weights(model)
        linear.classes_, linear.n_features_in_ = model.classes_, model.n_features_in_
        return _with_gaps_as_zeros(linear)
    kind, parts, is_margin = type(model).__name__, [model], has_only_margins(model)
    if kind == "OneVsRestClassifier" or (kind == "OneVsOneClassifier" and len(model.classes_) == 2):
        parts = list(model.estimators_)
    is_linear = all(library(part) == "sklearn" and hasattr(part, "coef_") for part in parts)
    is_by_pairs = hasattr(model, "kernel") and len(model.classes_) > 2
    is_logistic = kind == "SGDClassifier" and model.loss == "log_loss" and len(model.classes_) == 2
    if not (is_margin and is_linear and not is_by_pairs) and not is_logistic and kind != "LinearDiscriminantAnalysis":
        return model
    rows = [np.atleast_2d(p.coef_.toarray() if hasattr(p.coef_, "toarray") else p.coef_) for p in parts]
    intercepts = np.concatenate([np.resize(p.intercept_, len(own)) for p, own in zip(parts, rows, strict=True)])
    weights, standin = np.vstack(rows), LogisticRegression()
    size = max(np.linalg.norm(weights, axis=1).max(), 1) if is_margin else 1
    standin.coef_, standin.intercept_ = weights / size, intercepts / size
    standin.classes_, standin.n_features_in_ = model.classes_, weights.shape[1]
    return standin


def as_regressor(model: Any) -> Any:
    """Returns a regressor that a converter knows, for the last step of a model whose outputs are only numbers."""
    kind = type(model).__name__
    if isinstance(model, Cox):
        weights = model.fitter.params_
        return _linear(weights.to_numpy(), model.predict(0 * weights.to_frame().T).item())
    if kind in _LINEAR:
        units = np.vstack([np.zeros(model.n_features_in_), np.eye(model.n_features_in_)])
        names = getattr(model, "feature_names_in_", None)
        base, *others = model.predict(units if names is None else pd.DataFrame(units, columns=names))
        return _linear(np.array(others) - base, base)
    if _is_gblinear(model):
        rows, intercepts = _gblinear_weights(model)
        return _with_gaps_as_zeros(_linear(rows[0], intercepts[0]))
    if kind in _GENERALISED:
        return _linear(model.coef_, model.intercept_)
    if kind == "GradientBoostingSurvivalAnalysis" and model.loss == "coxph" and not model.dropout_rate:
        trees = model.estimators_[:, 0]
        return _forest(trees, lambda values: values[:, :, 0] * model.learning_rate * len(trees))
    if kind in ("RandomSurvivalForest", "ExtraSurvivalTrees", "SurvivalTree"):
        # Its risk is the cumulative hazard, summed over the times of the events that it was fitted on.
        times = [0] if model.low_memory else model.is_event_time_
        return _forest(getattr(model, "estimators_", [model]), lambda values: values[:, times, 0].sum(1, keepdims=True))
    if library(model) == "sksurv":
        raise ConversionError(f"cannot convert a {kind}; give a Cox model, a forest, or boosting with the loss coxph")
    if kind == "MLPClassifier":
        from sklearn.neural_network import MLPRegressor

        network = MLPRegressor()
        vars(network).update(vars(model), out_activation_="identity")
        return network
    if hasattr(model, "classes_") and all(hasattr(tree, "tree_") for tree in getattr(model, "estimators_", [model])):
        return _forest(getattr(model, "estimators_", [model]), lambda values: values[:, :, 1])
    return _without_link(model) if _objective(model) in _LOG_LINK else model


def link(model: Any, is_time: bool) -> str | None:
    """Returns the operator that turns the outputs of as_regressor(model) into the model's own, if it takes one."""
    objective = _objective(model)
    if objective in _LOG_LINK:  # a time needs only the order of the risks, and a proof can follow a sum of trees
        return {"survival:aft": "Neg", "survival:cox": None}.get(objective, "Exp") if is_time else "Exp"
    if library(model) == "catboost" and model.get_all_params()["loss_function"].startswith(("Poisson", "Tweedie")):
        return "Exp"
    if type(model).__name__ in _GENERALISED:
        return "Exp" if type(model._base_loss.link).__name__ == "LogLink" else None
    return "Sigmoid" if type(model).__name__ == "MLPClassifier" else None


def append(graph: onnx.GraphProto, operator: str | None) -> None:
    if operator:
        scores = graph.output[0].name
        graph.node.append(onnx.helper.make_node(operator, [scores], [f"{scores}_{operator}"]))
        graph.output[0].name = f"{scores}_{operator}"


def _objective(model: Any) -> str:
    if not hasattr(model, "get_booster"):
        return ""
    return str(json.loads(model.get_booster().save_config())["learner"]["objective"]["name"])


def _is_gblinear(model: Any) -> bool:
    return hasattr(model, "get_booster") and model.booster == "gblinear"


def _gblinear_weights(model: Any) -> tuple[Any, Any]:
    """Returns a row of weights for each margin, and the margins of a record of zeros."""
    width, saved = model.n_features_in_, json.loads(model.get_booster().save_raw("json"))
    weights = np.reshape(saved["learner"]["gradient_booster"]["model"]["weights"], (width + 1, -1))[:-1].T
    return weights, np.ravel(model.predict(np.zeros((1, width)), output_margin=True, validate_features=False))


def _with_gaps_as_zeros(linear: Any) -> Any:
    from sklearn.impute import SimpleImputer
    from sklearn.pipeline import make_pipeline

    return make_pipeline(SimpleImputer().fit(np.zeros((1, linear.n_features_in_))), linear)


def _without_link(model: Any) -> Any:
    """Returns an XGBoost regressor that gives the logarithm of this one's predictions."""
    saved = json.loads(model.get_booster().save_raw("json"))
    settings = saved["learner"]["learner_model_param"]
    settings["base_score"] = str(np.log(np.ravel(json.loads(settings["base_score"]))).tolist())
    saved["learner"]["objective"] = {"name": "reg:squarederror", "reg_loss_param": {"scale_pos_weight": "1"}}
    plain = type(model)()
    plain.load_model(bytearray(json.dumps(saved), "utf-8"))
    return plain


def _linear(weights: Any, intercept: float) -> Any:
    from sklearn.linear_model import LinearRegression

    model = LinearRegression()
    model.coef_, model.intercept_, model.n_features_in_ = weights, intercept, len(weights)
    return model


def _forest(trees: Any, leaf_values: Any) -> Any:
    """Returns the mean of some trees, with other values in their leaves: a row for each node, from its own values."""
    from sklearn.ensemble import RandomForestRegressor
    from sklearn.tree import DecisionTreeRegressor
    from sklearn.tree._tree import Tree

    forest = RandomForestRegressor(len(trees))
    forest.estimators_ = []
    for tree in trees:
        values, standin = np.ascontiguousarray(leaf_values(tree.tree_.value)[:, :, None]), DecisionTreeRegressor()
        forest.n_outputs_ = standin.n_outputs_ = values.shape[1]
        forest.n_features_in_ = standin.n_features_in_ = tree.tree_.n_features
        standin.tree_ = Tree(standin.n_features_in_, np.ones(standin.n_outputs_, np.intp), standin.n_outputs_)
        standin.tree_.__setstate__(tree.tree_.__getstate__() | {"values": values})
        forest.estimators_.append(standin)
    return forest
