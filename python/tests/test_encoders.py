"""A frozen encoder of images, from the hospitals' embeddings to a proved score on real nodes."""

import hashlib
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import pandas as pd
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import confusion_matrix

import tallyboard
from tallyboard import encoders

from consortium import started

pytestmark = pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")

ENCODER = """<ir_version: 8, opset_import: ["": 17]>
means (float[1, 3, 8, 8] x) => (float[1, 3] y) { pooled = GlobalAveragePool(x)\n y = Flatten(pooled) }"""
TERMS = """name = "trial"
features = ["age"]
label = "red"
classes = ["no", "yes"]
noise = "off"
encoder = {{ name = "mean colour", sha256 = "{}", width = 3, shape = [3, 8, 8] }}
"""


def test_a_head_is_proved_on_the_pinned_encoders_embeddings(tmp_path: Path) -> None:
    encoder, challenge = tmp_path / "encoder.onnx", tmp_path / "challenge.toml"
    onnx.save(onnx.parser.parse_model(ENCODER), encoder)
    challenge.write_text(TERMS.format(hashlib.sha256(encoder.read_bytes()).hexdigest()))
    random = np.random.default_rng(0)
    images = random.integers(1, 128, (500, 3, 1, 1)) + random.integers(0, 128, (500, 3, 8, 8))
    colours = images.mean((2, 3))
    red = np.where(colours[:, 0] + random.normal(0, 20, 500) > colours[:, 1], "yes", "no")
    table = pd.DataFrame({"id": range(500), "age": 50, "photo": list(images), "red": red}, index=range(500, 0, -1))

    embedded = encoders.embed(table, "photo", challenge=challenge, encoder=encoder)
    embedding = [name for name in embedded if name not in table]
    assert np.abs(embedded[embedding] - colours / np.linalg.norm(colours, axis=1, keepdims=True)).max(axis=None) < 6e-5

    np.save(tmp_path / "0.npy", images[0])
    (tmp_path / "saved.csv").write_text("id;age;Photo\n007;50,5;0.npy\n")
    files = ["saved.csv", "out.csv", "--column=photo", f"--challenge={challenge}", f"--encoder={encoder}"]
    subprocess.run([sys.executable, "-m", "tallyboard.encoders", *files], check=True)
    assert pd.read_csv("out.csv").iloc[0].tolist() == [7, 50.5, *embedded[embedding].iloc[0]]

    (tmp_path / "records").mkdir()
    for i in range(5):
        embedded[i::5].to_csv(tmp_path / f"records/h{i}.csv", index=False)
    head = LogisticRegression(C=100).fit(embedded[embedding], red)
    with started(tmp_path, 1) as (teams, about):
        score = teams[0].submit(head, sample=embedded, receipt=tmp_path / "receipt", progress=None)
        by_name = encoders.embed(
            table[:2], "photo", challenge="trial", encoder=encoder, trust=tmp_path / about["trust"]
        )
    assert by_name.equals(embedded[:2])
    assert np.array_equal(score.matrix, confusion_matrix(red, head.predict(embedded[embedding])))
    assert score.inference_checked and score.proof.encoder == "mean colour"
    assert "not proved that those came from the encoder mean colour" in score.proof.words

    encoder.write_bytes(encoder.read_bytes().replace(b"means", b"other"))
    with pytest.raises(tallyboard.BadModel, match="pins mean colour"):
        encoders.embed(table, "photo", challenge=challenge, encoder=encoder)


def test_a_note_is_cut_and_not_padded_with_the_tokenizers_that_pip_gives(tmp_path: Path) -> None:
    words = {"type": "WordLevel", "unk_token": "?", "vocab": {"?": 0, "short": 1, "of": 2, "breath": 3}}
    padding = {"strategy": {"Fixed": 8}, "direction": "Right", "pad_id": 0, "pad_type_id": 0, "pad_token": "?"}
    parts = {"version": "1.0", "added_tokens": [], "pre_tokenizer": {"type": "Whitespace"}}
    Path("tokenizer.json").write_text(json.dumps(parts | {"model": words, "padding": padding}))
    graph = "m (int64[1, n] input_ids) => (float[1, n, 2] y) <float[4, 2] v = {9, 9, 1, 0, 0, 1, 2, 2}>"
    text = f'<ir_version: 8, opset_import: ["": 17]> {graph} {{ y = Gather(v, input_ids) }}'
    onnx.save(onnx.parser.parse_model(text), "m.onnx")
    model, tokens = (hashlib.sha256(Path(name).read_bytes()).hexdigest() for name in ("m.onnx", "tokenizer.json"))
    terms = (
        f'name = "m"\nsha256 = "{model}"\ntokenizer_sha256 = "{tokens}"\nwidth = 2\npooling = "mean"\nmax_tokens = 4'
    )
    Path("c.toml").write_text(f'name = "c"\nlabel = "y"\nclasses = ["no", "yes"]\nnoise = "off"\n[encoder]\n{terms}')
    notes = pd.DataFrame({"note": ["short of of breath at rest", "short"]})
    embedded = encoders.embed(notes, "note", challenge="c.toml", encoder="m.onnx", tokenizer="tokenizer.json")
    np.testing.assert_allclose(embedded, [[0.6, 0.8], [1.0, 0.0]], atol=1e-4)
