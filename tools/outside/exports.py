"""A scenario with clinical models whose arithmetic is not exact, and the judge's checks of them.

models.py cannot work out such a score. So these stay out of the recorded calls, and are held to their exports, which ONNX's reference evaluator runs."""
import random

import numpy as np
import onnx.reference

from consortium import Consortium, each
from forms import graph_of
from history import History
from promises import Findings, promise
from scenarios import Clients, churn, scenario
from selftest import caught_by

# Each adds two terms to a logistic regression.
TERMS = {"interactions": "a = Gather <axis = 1> (x, first)  b = Gather <axis = 1> (x, second)  ab = Mul (a, b)  terms = Div (ab, hundred)",
         "logarithms": "a = Gather <axis = 1> (x, first)  above = Add (a, hundred)  logs = Log (above)  terms = Mul (logs, ten)",
         "splines": "a = Gather <axis = 1> (x, first)  past = Clip (a, ten, hundred)  squares = Mul (past, past)  terms = Div (squares, hundred)",
         "powers": "a = Gather <axis = 1> (x, first)  b = Div (a, hundred)  b2 = Mul (b, b)  b4 = Mul (b2, b2)  terms = Mul (b4, hundred)",
         "network": "sums = MatMul (x, hidden)  units = Tanh (sums)  terms = Mul (units, hundred)"}
LOSES_ITS_DIGITS = "a = Gather <axis = 1> (x, first)  b = Gather <axis = 1> (x, second)  c = Gather <axis = 1> (x, third)  ab = Mul (a, b)  abc = Mul (ab, c)  terms = Div (abc, myriad)"


def write_model(name: str, terms: str, rng: np.random.Generator) -> str:
    constants = dict(first=[0, 1], second=[2, 3], third=[4, 5], ten=10.0, hundred=100.0, myriad=1e4, hidden=rng.normal(0, 0.01, (6, 2)), on_terms=rng.normal(0, 0.005, (2, 2)),
                     weights=np.eye(6, 2) / 50 + rng.normal(0, 0.003, (6, 2)), bias=rng.normal(0, 0.2, 2))
    steps = f"{terms}  plain = Gemm (x, weights, bias)  more = MatMul (terms, on_terms)  logits = Add (plain, more)"
    onnx.save(graph_of(("float[N, 6] x", steps, constants), "float[N, 2] logits"), path := f"models/{name}.onnx")
    return path


def predict(path: str, x: np.ndarray) -> dict[str, np.ndarray]:
    runtime = onnx.reference.ReferenceEvaluator(path)
    return dict(zip(runtime.output_names, runtime.run(None, {runtime.input_names[0]: x.astype("f4")})))


@scenario
def clinical_models(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Models with interactions, logarithms, splines and tanh must be proved, while nodes fail. Others predict numbers far out of range."""
    c.found(hospitals=5, teams=3)
    c.admit("clinical", settings='inference = "required"')
    c.admit("number", predicts=["stay"])
    c.open()
    del c.challenges["clinical"]
    clients.start_reading()
    x, y = (np.concatenate([c.tables["clinical", "test", hospital][column] for hospital in c.hospitals]) for column in "xy")
    draws, as_a_team = np.random.default_rng(c.seed), ["--challenge", "clinical", "--key", "teams/t0.key"]
    paths = {kind: write_model(kind, terms, draws) for kind, terms in TERMS.items()}
    def score(kind: str) -> None:
        shown = c.run("submit", paths[kind], *as_a_team, "--wait", "--receipt", f"{kind}.receipt")["score"]
        c.run("model", "export", paths[kind], "--submission", shown["tally"], "--out", f"{kind}-export.onnx")
        export = predict(f"{kind}-export.onnx", x)
        def table(output: str, columns: int) -> list[list[int]]:
            return [np.bincount(export[output].ravel()[y == row], minlength=columns).tolist() for row in (0, 1)]
        c.history.write("export", kind=kind, proved=shown["inference_proved"], shown=[shown["matrix"], shown["histogram"]], due=[table("label", 2), table("bin", 64)],
                        agreement=np.mean(predict(paths[kind], x)["logits"].argmax(1) == export["label"].ravel()))
    def wild(model: dict) -> dict:
        return {"own_bins": True, "heads": {"stay": {**model["heads"]["stay"], "weights": (np.array(model["heads"]["stay"]["weights"]) * rng.choice([4, 64])).tolist()}}}
    failing = clients.in_background(churn, c, random.Random(rng.random()), 15, members=[1, 1, 2], hospitals=[0, 1], longest=3)
    each(score, TERMS, at_once=2)
    each(lambda team: clients.submit(team, "number", clients.new_model("number", "linear", changes=wild)), c.teams[1:] * 2)
    failing.join()
    clients.call("lost digits", "submit", write_model("triples", LOSES_ITS_DIGITS, draws), *as_a_team, "--force", must_be=("501", "bad_model"))


@promise("130", "A score's export gives every record the class and the bin that were counted.")
def exports_are_what_was_counted(h: History) -> Findings:
    for e in h.of["export"]:
        yield e["shown"] == e["due"], f"the score of the {e['kind']} has the matrix {e['shown'][0]}, and its export {e['due'][0]}, or their bins differ"


@promise("501", "Models with splines, interactions or logarithms are proved, as their files predict. A product that would lose its digits is refused.")
def clinical_models_are_proved(h: History) -> Findings:
    for e in h.of["export"]:
        yield e["proved"] and e["agreement"] >= 0.995, f"what was scored of the {e['kind']} agrees with the file on {e['agreement']:.2%}; proved: {e['proved']}"


@caught_by("130", "clinical-models")
def an_export_moves_one_record(h: History) -> None:
    h.of["export"][0]["due"][1][0][0] += 1
