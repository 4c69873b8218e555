"""The program and Python, held to one set of files: named directly, after the converter, and in a team's sample."""

import json
import zipfile
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import onnx
import pandas as pd
import pytest
from PIL import Image

import tallyboard
from tallyboard import _folders, _program, _samples, patients

from test_geometry import dicom

INDICES, LEVELS = np.arange(12, dtype="uint8").reshape(3, 4) % 4, np.array([200, 10, 120, 60], "uint8")
COLOURS = np.column_stack([LEVELS, LEVELS[::-1], LEVELS // 2])
BLACK, RED, GREEN, BLUE = [0, 0, 0], [255, 0, 0], [0, 255, 0], [0, 0, 255]


def paletted(colours: Any, indices: Any = INDICES) -> Any:
    image = Image.fromarray(indices)
    image.putpalette(np.ravel(colours).tolist())
    return image


@pytest.fixture(autouse=True)
def files() -> None:
    grey, colour = Image.fromarray(LEVELS[INDICES]), Image.fromarray(COLOURS[INDICES])
    images = {f"{mode}.png": grey.convert(mode) for mode in ("L", "1", "LA", "RGB", "RGBA")}
    images |= {"P.png": paletted(np.repeat([*LEVELS, 99], 3)), "colours.png": paletted([*COLOURS, BLUE])}
    images |= {"colour.png": colour}
    images |= {"L.jpg": grey, "CMYK.jpg": colour.convert("CMYK"), "clear.png": Image.merge("LA", [grey, grey])}
    images |= {"labels.png": Image.fromarray(INDICES), "shrunk.png": paletted(np.repeat([3, 2, 1, 0], 3), 3 - INDICES)}
    Path("set").mkdir()
    for name, image in images.items():
        image.save(f"set/{name}")
    _program.run(["keygen", "organiser", "organiser"])


def challenge(terms: str, graph: str) -> None:
    Path("c.toml").write_text(f'name = "c"\norganiser = "organiser.card"\nnoise = "off"\n{terms}')
    onnx.save(onnx.parser.parse_model(f'<ir_version: 8, opset_import: ["": 17]> {graph}'), "m.onnx")


def answer(command: str, folder: str) -> Any:
    try:
        return _program.run(["model", command, "m.onnx", "--challenge=c.toml", f"--sample={folder}"])
    except tallyboard.TallyboardError as error:
        assert "row 1" in str(error)
        return None


@pytest.mark.parametrize(
    ("least", "shape"),
    [([3, 4],) * 2, ([1, 3, 4],) * 2, ([3, 3, 4],) * 2]
    + [([1, *one], [4, *one]) for one in ([3, 4], [1, 3, 4], [3, 3, 4])],
    ids=str,
)
def test_a_model_gets_the_same_picture_by_every_way(least: list[int], shape: list[int]) -> None:
    weights = np.arange(np.prod(shape)) + 1.0
    validity = "" if least == shape else ", float[1, 4] x_valid"
    challenge(
        f'inputs = [{{ name = "x", shape = {shape}, min_shape = {least} }}]\n'
        'targets = [{ label = "y", min = 0, max = 9, resolution = 1 }]',
        f"m (float{[1, *shape]} x{validity}) => (float[1, 1] y) "
        f"<float[{len(weights)}, 1] w = {{{json.dumps(weights.tolist())[1:-1]}}}>"
        "{ f = Flatten(x) y = MatMul(f, w) }",
    )
    names = ["L", "1", "LA", "RGB", "RGBA", "P", "colours", "colour", "clear"]
    stacks = ["L.png|P.png", "RGB.png|1.png|L.png", "colour.png|L.png"]
    read = 0
    for i, cell in enumerate([*(f"{name}.png" for name in names), "L.jpg", "CMYK.jpg", *stacks]):
        Path("set/labels.csv").write_text(f"x,y\n{cell},1\n")
        direct = answer("predict", "set")
        try:
            patients.convert("set/labels.csv", f"out{i}", ["x"])
        except tallyboard.SetupError:
            assert direct is None, cell
            continue
        assert answer("predict", f"out{i}") == direct, cell
        terms: Any = SimpleNamespace(inputs={"x": {"shape": shape, "min_shape": least}}, targets=[])
        for folder in (Path("set"), Path(f"out{i}")) if direct else ():
            (values,) = _samples._with_arrays(pd.read_csv(folder / "labels.csv"), folder, terms).x
            assert [[patients.pad(values, terms.inputs["x"])[0].ravel() @ weights]] == direct["rows"], cell
            read += 1
    assert read >= 14


def test_a_mask_has_the_same_labels_by_every_way() -> None:
    challenge(
        'inputs = [{ name = "x", shape = [3, 4] }]\n'
        'targets = [{ label = "y", mask = { input = "x", axes = 2, labels = [0, 1, 2, 3] } }]',
        "m (float[1, 3, 4] x) => (int32[1, 3, 4] y) { y = Cast<to = 6>(x) }",
    )
    paletted(np.repeat([0, 1, 2, 3, 200], 3)).save("set/same.png")
    masks = dict.fromkeys(["labels", "same", "P", "colours", "shrunk"], INDICES)
    meanings: Any = {"P": "indices", "colours": "indices", "shrunk": "grey"}
    for name, labels in (masks | {"1": np.array(Image.open("set/1.png")) + 0}).items():
        np.save("set/x.npy", labels)
        Path("set/labels.csv").write_text(f"x,y\nx.npy,{name}.png\n")
        stated = {"y": meanings[name]} if name in meanings else {}
        patients.convert("set/labels.csv", name, ["x"], {"y": "x"}, palettes=stated)
        dice = [each and each["trial"]["metrics"]["dice"] for each in (answer("check", name), answer("check", "set"))]
        assert dice == [1, None if stated else 1], name
        with _folders.reader_of(Path("set")) as read:  # as for a sample that is on the ledger
            mask = _samples._mask(read, [f"{name}.png"], {"axes": 2, "labels": range(4)})
        assert np.array_equal(mask, labels)  # type: ignore[arg-type]


def test_a_dicom_palette_gives_an_input_its_colours_and_a_mask_its_indices() -> None:
    tags: dict[str, Any] = {}
    for colour, levels in zip(["Red", "Green", "Blue"], COLOURS.T, strict=True):
        tags[f"{colour}PaletteColorLookupTableDescriptor"] = [4, 0, 8]
        tags[f"{colour}PaletteColorLookupTableData"] = levels.tobytes()
    dicom("set/palette", INDICES, None, "PALETTE COLOR", **tags)
    assert np.array_equal(patients.read("set/palette").values, np.moveaxis(COLOURS[INDICES], 2, 0))
    assert np.array_equal(patients.read("set/palette", is_mask=True).values, INDICES)


@pytest.mark.parametrize(
    "table",
    [
        b"age,x,y\n50.5,NA,1\n60,L.png,2\n",
        b"age;code;x;y\n50,5;428.0;;1\n60;V1;L.png;2\n",
        b"age,w\xe4rd,x,y\n50.5,s\xfcd,,1\n60,n,L.png,2\n",
        b"age;code;x;y\n1.250;428.0;;1\n60;V1;L.png;2\n",
    ],
)
def test_a_table_is_read_or_refused_alike_after_the_converter(table: bytes) -> None:
    challenge(
        'features = ["age"]\ninputs = [{ name = "x", shape = [3, 4], missing = true }]\n'
        'targets = [{ label = "y", min = 0, max = 9, resolution = 1 }]',
        "m (float[1, 1] features) => (float[1, 1] y) { y = Identity(features) }",
    )
    Path("set/labels.csv").write_bytes(table)
    patients.convert("set/labels.csv", "out", ["x"])
    expected = None if b"1.250" in table else {"columns": ["y"], "rows": [[50.5], [60]]}
    assert answer("predict", "out") == answer("predict", "set") == expected
    assert (b"s\xfcd" in Path("out/labels.csv").read_bytes()) == (b"s\xfcd" in table)


def test_a_sample_that_windows_zipped_keeps_its_arrays() -> None:
    with zipfile.ZipFile("sample.zip", "w") as archive:
        archive.writestr("sample\\labels.csv", "x\nscans\\é.png\nNA\n")
        archive.writestr("sample\\scans\\é.png", Path("set/L.png").read_bytes())
    terms: Any = SimpleNamespace(inputs={"x": {"shape": [3, 4]}}, targets=[])
    first, gap = _samples._with_arrays(pd.DataFrame({"x": ["scans\\é.png", "NA"]}), Path("sample.zip"), terms).x
    assert np.array_equal(first, LEVELS[INDICES]) and gap is None


def test_a_zipped_sample_is_unpacked_no_further_than_the_program_read_it(monkeypatch: pytest.MonkeyPatch) -> None:
    np.save("set/a.npy", INDICES)
    with zipfile.ZipFile("sample.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("labels.csv", "x\na.png\n./a.npy\n")
        archive.write("set/L.png", "a.png")
        archive.writestr("a.npy", Path("set/a.npy").read_bytes() + bytes(20 << 20))
        archive.writestr("unnamed", bytes(20 << 20))
    unpacked, read = list[bytes](), zipfile.ZipExtFile.read

    def counting(file: zipfile.ZipExtFile, size: int = -1) -> bytes:
        unpacked.append(read(file, size))
        return unpacked[-1]

    monkeypatch.setattr(zipfile.ZipExtFile, "read", counting)
    terms: Any = SimpleNamespace(inputs={"x": {"shape": [3, 4]}}, targets=[])
    picture, array = _samples._with_arrays(pd.DataFrame({"x": ["a.png", "./a.npy"]}), Path("sample.zip"), terms).x
    assert np.array_equal(picture, LEVELS[INDICES]) and np.array_equal(array, INDICES)
    assert 0 < sum(map(len, unpacked)) < 1 << 20


@pytest.mark.parametrize(
    ("outputs", "stated", "is_labelled", "refusal"),
    [
        ("liver tumour", "", False, None),
        ("low high", "", True, "not named after the targets"),
        ("low high", "ill,liver,tumour", False, None),
        ("low high", "", False, "not named after the targets"),
        ("tumour liver", "", False, "would be scored as"),
        ("low high", "ill,tumour,liver", False, "would be scored as"),
    ],
)
@pytest.mark.parametrize("labels", [[0, 1], [0, 1, 2]])
def test_masks_are_sent_only_in_a_known_order(
    labels: list[int], outputs: str, stated: str, is_labelled: bool, refusal: str | None
) -> None:
    masks = ", ".join(f'{{ label = "{name}", mask = {{ input = "x", axes = 2 }} }}' for name in ("liver", "tumour"))
    masks = masks.replace("axes = 2", f"axes = 2, labels = {labels}", 1)
    declared = ", ".join(f"bool[1, 3, 4] {name}" for name in outputs.split())
    challenge(
        f'inputs = [{{ name = "x", shape = [3, 4] }}]\ntargets = [{{ label = "ill", classes = ["0", "1"] }}, {masks}]',
        f"m (float[1, 3, 4] x) => (float[1] ill, {declared}) <float one = {{1}}> {{ low = Less(x, one) "
        "high = Greater(x, one) liver = Identity(low) tumour = Identity(high) "
        "ill = ReduceMin<axes = [1, 2], keepdims = 0>(x) }",
    )
    for name, values in {"x": INDICES, "low": INDICES < 1, "high": INDICES > 1}.items():
        np.save(f"set/{name}.npy", values)
    Path("set/labels.csv").write_text("x,ill,liver,tumour\nx.npy,0,low.npy,high.npy\n" if is_labelled else "x\nx.npy\n")
    with pytest.raises(tallyboard.BadModel, match=refusal) if refusal else nullcontext():
        _program.run(["model", "check", "m.onnx", "--challenge=c.toml", "--sample=set", f"--outputs={stated}"])


def test_no_palette_is_read_until_its_meaning_is_stated() -> None:
    """F90, F280, F467, F469, F561"""
    challenge(
        'inputs = [{ name = "x", shape = [3, 4] }]\ntargets = [{ label = "y", mask = { input = "x", axes = 2 } }]',
        "m (float[1, 3, 4] x) => (bool[1, 3, 4] y) { y = Cast<to = 9>(x) }",
    )
    labels = np.array([[0, 0, 0, 0], [0, 0, 0, 2], [0, 2, 2, 2], [1, 0, 0, 0]], "uint8")
    fitted = Image.fromarray(np.array([BLACK, RED, GREEN], "uint8")[labels]).quantize(3, Image.Quantize.FASTOCTREE)
    fitted.crop((0, 0, 4, 3)).save("set/cut.png")
    for name, colours in {"inverted": [[255] * 3, BLACK], "chosen": [BLACK, RED, GREEN], "ink": [BLACK] * 2}.items():
        paletted(colours, INDICES % 2).save(f"set/{name}.png", **{"transparency": 0} if name == "ink" else {})
    for name in "cut", "inverted", "chosen", "ink":
        Path("set/labels.csv").write_text(f"x,y\nL.png,{name}.png\n")
        with pytest.raises(tallyboard.TallyboardError, match=r"row 1.*has a palette.*--palette"):
            _program.run(["challenge", "records", "set", "--challenge=c.toml"])
        with pytest.raises(tallyboard.SetupError, match=r"row 1.*has a palette.*--palette y=indices"):
            patients.convert("set/labels.csv", "out", ["x"], {"y": "x"})
    for meaning, cause in {"grey": "in colour", "gray": "not one of the meanings"}.items():
        stated: Any = {"y": meaning}
        with pytest.raises(tallyboard.SetupError, match=cause):
            patients.convert(
                pd.DataFrame([{"x": INDICES, "y": "set/cut.png"}]), "out", ["x"], {"y": "x"}, palettes=stated
            )


@pytest.mark.parametrize("cell", ["set/L.png||set/P.png", "|set/L.png", [None, INDICES], [INDICES, np.nan, INDICES]])
def test_no_item_of_a_stack_takes_an_empty_ones_place(cell: Any) -> None:
    with pytest.raises(tallyboard.SetupError, match="is empty"):
        patients.convert(pd.DataFrame({"x": [cell]}), "out", ["x"])
    patients.convert(pd.DataFrame({"x": ["set/L.png|", [INDICES, None]]}), "out", ["x"])


def test_a_series_keeps_its_steps_and_its_columns() -> None:
    patients.convert(pd.DataFrame({"x": [[[1, 2], [None, None], [3, 4], [pd.NA, None]]]}), "out", ["x"])
    np.testing.assert_array_equal(np.load("out/1-0.npy"), [[1, 2], [np.nan] * 2, [3, 4], [np.nan] * 2])
