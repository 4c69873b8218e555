"""The program and Python, held to one set of files: named directly, after the converter, and in a team's sample."""

import itertools
import json
import zipfile
from contextlib import nullcontext, suppress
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
    masks = dict.fromkeys(["labels", "P", "colours", "shrunk"], INDICES) | {"1": np.array(Image.open("set/1.png")) + 0}
    for (name, labels), is_converted in itertools.product(masks.items(), [False, True]):
        np.save("set/x.npy", labels)
        Path("set/labels.csv").write_text(f"x,y\nx.npy,{name}.png\n")
        if is_converted and name == "shrunk":  # only the challenge's labels can tell
            with pytest.raises(tallyboard.SetupError, match="indices or its grey levels"):
                patients.convert("set/labels.csv", name, ["x"], {"y": "x"})
            continue
        if is_converted:
            patients.convert("set/labels.csv", name, ["x"], {"y": "x"})
        assert answer("check", name if is_converted else "set")["trial"]["metrics"]["dice"] == 1, name
        with _folders.reader_of(Path("set")) as read:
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
        ("low high", "", True, None),
        ("low high", "ill,liver,tumour", False, None),
        ("low high", "", False, "not named after the targets"),
        ("tumour liver", "", False, "would be scored as"),
        ("low high", "ill,tumour,liver", False, "would be scored as"),
        ("high low", "ill,liver,tumour", True, "wrong order"),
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


@pytest.mark.parametrize(
    ("colours", "clear", "is_read"),
    [([[255] * 3, RED], 0, True), ([BLUE, RED], 0, True), ([RED, [255] * 3], 1, False), ([[255] * 3, BLACK], 0, False)],
)
def test_a_transparent_background_is_black_by_every_way(colours: Any, clear: int, is_read: bool) -> None:
    challenge(
        'inputs = [{ name = "x", shape = [3, 4] }]\ntargets = [{ label = "y", mask = { input = "x", axes = 2 } }]',
        "m (float[1, 3, 4] x) => (bool[1, 3, 4] y) { y = Cast<to = 9>(x) }",
    )
    paletted(colours, INDICES % 2).save("set/y.png", transparency=clear)
    np.save("set/x.npy", INDICES % 2)
    Path("set/labels.csv").write_text("x,y\nx.npy,y.png\n")
    answers = [answer("check", "set"), None]
    with suppress(tallyboard.SetupError):
        patients.convert("set/labels.csv", "out", ["x"], {"y": "x"})
        answers[1] = answer("check", "out")
    assert [each and each["trial"]["metrics"]["dice"] for each in answers] == [1 if is_read else None] * 2


@pytest.mark.parametrize("regions", [(2, 9), (9, 9), (2, 3)])
def test_black_ink_on_a_clear_canvas_is_not_inverted(regions: tuple[int, int]) -> None:
    """F561. Pillow gives index 0 to the commoner of the two."""
    np.save("x.npy", INDICES)
    for i, region in enumerate(regions):
        canvas = np.zeros((12, 4), np.uint8)
        canvas[:region, 3] = 255
        Image.fromarray(canvas.reshape(3, 4, 4)).quantize().save(f"{i}.png")
    with pytest.raises(tallyboard.SetupError, match="palette") if max(regions) > 6 else nullcontext():
        patients.convert(pd.DataFrame({"x": "x.npy", "y": ["0.png", "1.png"]}), "out", ["x"], {"y": "x"})


def test_a_palette_that_would_invert_a_mask_is_refused() -> None:
    challenge(
        'inputs = [{ name = "x", shape = [3, 4] }]\ntargets = [{ label = "y", mask = { input = "x", axes = 2 } }]',
        "m (float[1, 3, 4] x) => (bool[1, 3, 4] y) { y = Cast<to = 9>(x) }",
    )
    paletted(np.repeat([255, 0], 3), INDICES % 2).save("set/y.png")
    Path("set/labels.csv").write_text("x,y\nL.png,y.png\n")
    assert answer("check", "set") is None
    with pytest.raises(tallyboard.SetupError, match="no palette"):
        patients.convert("set/labels.csv", "out", ["x"], {"y": "x"})


@pytest.mark.parametrize(
    ("labels", "masks", "is_read"),  # each mask has a palette, and uses so many of its indices
    [
        (3, [([BLACK, RED, GREEN], 3), ([BLACK, GREEN, RED], 3)], False),
        (3, [([BLACK, GREEN, RED], 3)] * 2, False),
        (3, [([BLACK, GREEN, RED, BLACK, [4, 4, 4]], 3)], False),
        (3, [([BLACK, RED], 2), ([BLACK, GREEN], 2)], False),
        (3, [([BLACK, GREEN], 2)], False),
        (3, [([BLACK, RED, GREEN], 2), ([BLACK, GREEN, RED], 2)], False),
        (2, [([RED, BLUE], 2)], False),
        (2, [([BLACK, RED], 2), ([RED], 1)], False),
        (2, [([BLACK, GREEN], 2), ([BLACK], 1)], True),
        (3, [([BLACK, RED, GREEN], 3), ([BLACK, RED, GREEN], 2)], True),
        (3, [([BLACK, RED, GREEN, BLUE], 3)], True),
    ],
)
def test_indices_are_labels_only_if_no_palette_can_have_been_fitted(labels: int, masks: Any, is_read: bool) -> None:
    challenge(
        'inputs = [{ name = "x", shape = [3, 4] }]\n'
        f'targets = [{{ label = "y", mask = {{ input = "x", axes = 2, labels = {list(range(labels))} }} }}]',
        "m (float[1, 3, 4] x) => (int32[1, 3, 4] y) { y = Cast<to = 6>(x) }",
    )
    for i, (colours, used) in enumerate(masks):
        paletted(colours, INDICES % used).save(f"set/{i}.png")
        np.save(f"set/{i}.npy", INDICES % used)
    Path("set/labels.csv").write_text("x,y\n" + "".join(f"{i}.npy,{i}.png\n" for i in range(len(masks))))
    answers = [answer("check", "set"), None]
    with suppress(tallyboard.SetupError):
        patients.convert("set/labels.csv", "out", ["x"], {"y": "x"})
        answers[1] = answer("check", "out")
    assert [each and each["trial"]["metrics"]["dice"] for each in answers] == [1 if is_read else None] * 2


@pytest.mark.xfail(reason="F467")
def test_masks_that_were_cut_from_one_fitted_picture_keep_their_labels_or_are_refused() -> None:
    labels = np.array([[0, 0, 0, 0], [0, 0, 0, 2], [1, 2, 2, 2]], "uint8")
    fitted = Image.fromarray(np.array([BLACK, RED, GREEN], "uint8")[labels]).quantize(3, Image.Quantize.FASTOCTREE)
    fitted.crop((0, 0, 4, 2)).save("cut.png")
    with suppress(tallyboard.SetupError):
        patients.convert(pd.DataFrame([{"x": labels[:2], "y": "cut.png"}]), "out", ["x"], {"y": "x"})
        assert np.array_equal(np.load(Path("out", pd.read_csv("out/labels.csv").y[0])), labels[:2])


@pytest.mark.parametrize("cell", ["set/L.png||set/P.png", "|set/L.png", [None, INDICES], [INDICES, np.nan, INDICES]])
def test_no_item_of_a_stack_takes_an_empty_ones_place(cell: Any) -> None:
    with pytest.raises(tallyboard.SetupError, match="is empty"):
        patients.convert(pd.DataFrame({"x": [cell]}), "out", ["x"])
    patients.convert(pd.DataFrame({"x": ["set/L.png|", [INDICES, None]]}), "out", ["x"])


def test_a_series_keeps_its_steps_and_its_columns() -> None:
    patients.convert(pd.DataFrame({"x": [[[1, 2], [None, None], [3, 4], [pd.NA, None]]]}), "out", ["x"])
    np.testing.assert_array_equal(np.load("out/1-0.npy"), [[1, 2], [np.nan] * 2, [3, 4], [np.nan] * 2])
    vitals = pd.DataFrame({"pulse": [60, 70], "pressure": [120, 130]})
    with pytest.raises(tallyboard.SetupError, match=r"row 2.*another place"):
        patients.convert(pd.DataFrame([{"x": vitals}, {"x": vitals[["pressure", "pulse"]]}]), "other", ["x"])


def labelled(*labels: Any) -> pd.DataFrame:
    return pd.DataFrame([[60, 120], [70, 130]], columns=pd.Index(labels))


def items(*ids: float, name: str | None = None) -> pd.DataFrame:
    return labelled(*ids).T.rename_axis(name)


def indexed(*rows: Any) -> pd.DataFrame:
    return pd.DataFrame({"early": 60, "late": 70}, index=pd.Index(rows))


def dated(start: str, form: str, step: str = "MS") -> pd.DataFrame:
    return labelled("pulse", "temp").set_axis(pd.date_range(start, periods=2, freq=step).strftime(form))


def tuples(*names: str) -> list[Any]:
    return list(labelled(*names).itertuples(index=False))


def timed(year: int, *names: Any, hours: int = 2) -> pd.DataFrame:
    times = pd.date_range(str(year), periods=hours, freq="h")
    return pd.DataFrame(np.arange(hours * len(names)).reshape(hours, -1), times, list(names))


def stays(*ids: str) -> pd.DataFrame:
    return pd.concat({stay: timed(2020, "hr", "bp").reset_index(drop=True) for stay in ids})


def recorded(patient: str, stack: str) -> tuple[str, Any]:
    """Writes WFDB records, and returns their cell and its values. ? is no name, and # is the one that WFDB makes up."""
    files, values = [], []
    for item, signals in enumerate(map(str.split, stack.split("|"))):
        record = f"{patient}{item}"
        lines = [f"{record} {len(signals)} 250 2"]
        for place, (name, _, unit) in enumerate(signal.partition(":") for signal in signals):
            described = {"?": "", "#": f"record {record}, signal {place}"}.get(name, name)
            lines.append(f"{record}.dat 16 1/{unit or 'mV'} 16 0 0 0 0 {described}")
        Path(f"{record}.hea").write_text("\n".join(lines) + "\n")
        values.append(np.arange(2 * len(signals), dtype="<i2").reshape(2, -1))
        values[-1].tofile(f"{record}.dat")
        files.append(record)
    return "|".join(files), values if len(values) > 1 else values[0]


def apart(table: pd.DataFrame) -> list[pd.DataFrame]:
    return [table[[name]] for name in table]


DATES = ["%d%b%Y", "%d-%b-%y", "%Y%m%d", "%Y-%m", "%b %d, %Y", "%d %B %Y", "%b-%y", "%m/%Y", "%Y-W%U", "%d. Mär %Y"]


@pytest.mark.parametrize(
    ("first", "second", "is_alike"),
    [
        (labelled(220045, 220179), labelled(220179, 220045), False),
        (labelled(("mean", "pulse"), ("mean", "temp")), labelled(("mean", "temp"), ("mean", "pulse")), False),
        (labelled("pulse", "temp"), labelled("Temp", "Pulse"), False),
        (labelled("pulse", "temp"), labelled("pulse", "pressure"), False),
        (labelled("pulse", "temp").T, labelled("temp", "pulse").T, False),
        (labelled("pulse", "temp").loc[0], labelled("temp", "pulse").loc[0], False),
        ([c for _, c in labelled("pulse", "temp").items()], [c for _, c in labelled("temp", "pulse").items()], False),
        (labelled("pulse", "temp"), labelled("Pulse", "Temp"), True),
        (labelled("08:00", "09:00"), labelled("09:00", "10:00"), True),
        (labelled(3, 4), labelled(4, 5), True),
        (labelled(0, 1).T, labelled(1, 0).T, True),
        (labelled("pulse", "temp").T, labelled("temp", "pressure").T, False),
        (labelled(220045, 220179), labelled(220179, 220210), False),
        (*(tuple(c for _, c in labelled(*order).items()) for order in [("pulse", "temp"), ("temp", "pulse")]), False),
        (*(labelled("pulse", "temp").set_axis(kinds) for kinds in [["icu", "ward"], ["ward", "icu"]]), False),
        (*(labelled(*ids).set_axis(["before", "after"]) for ids in [(220045, 220179), (220179, 220045)]), False),
        (*(labelled("day1", "day2").set_axis(rows) for rows in [["pulse", "temp"], ["temp", "pressure"]]), False),
        (*(labelled("pulse", "temp").set_axis(kinds) for kinds in [["icu", "icu"], ["visit 2", "visit 3"]]), True),
        (items(220045, 220179), items(220179, 220045), False),
        (items(1, 2, name="Lead"), items(2, 1, name="Lead"), False),
        (items(1, 2, name="channel_id").T, items(2, 3, name="channel_id").T, False),
        (items(220045, 220179, name="ITEMID"), items(220179, 220210, name="ITEMID"), False),
        (items(7, 9, name="measurement_concept_id")[0], items(9, 7, name="measurement_concept_id")[0], False),
        (*([c for _, c in items(*ids, name="item id").items()] for ids in [(7, 9), (9, 7)]), False),
        (
            *(items(*ids, name="itemid").assign(of="mean").set_index("of", append=True) for ids in [(7, 9), (9, 7)]),
            False,
        ),
        (items(220045, 220179, name="itemid"), items(220045.0, 220179.0, name="itemid"), True),
        (items(220045, 220045, name="itemid"), items(220179, 220045, name="itemid"), True),
        (items(3600, 9000, name="seconds"), items(9000, 9900, name="seconds"), True),
        (items(5007, 5001, name="row_id"), items(6002, 6009, name="row_id"), True),
        (items(1438, 1439), items(1439, 1438), True),
        (items(0, 5), items(5, 0), True),
        (labelled("01/02/2020", "02/02/2020").T, labelled("02/02/2020", "03/02/2020").T, True),
        # An index of several levels. The patients' ids in the table are a and b.
        (indexed((1, "pulse"), (1, "temp")), indexed((2, "temp"), (2, "pulse")), False),
        (indexed((1, "pulse"), (1, "temp")), indexed((2, "pulse"), (2, "pressure")), False),
        (indexed((1, "pulse"), (1, "temp")), indexed((2, "temp")), False),
        (indexed((1, "pulse"), (1, "temp")), indexed((2, "pulse"), (2, "temp")), True),
        (indexed((1, "pulse"), (1, "temp")).early, indexed((2, "temp"), (2, "pulse")).early, False),
        ([indexed((1, "pulse"), (1, "temp")).early], [indexed((2, "temp"), (2, "pulse")).early], False),
        (indexed((0, "pulse"), (1, "temp")), indexed((2, "temp"), (3, "pulse")), False),
        (indexed(("a", "pulse"), ("a", "temp")), indexed(("b", "temp"), ("b", "pulse")), False),
        (indexed(("a", "day1"), ("a", "day2")), indexed(("b", "day1"), ("b", "day2")), True),
        (indexed(("a", "pulse"), ("a", "temp")).T, indexed(("b", "pulse"), ("b", "temp")).T, True),
        (indexed(("a", "pulse"), ("a", "temp")).T, indexed(("b", "temp"), ("b", "pulse")).T, False),
        (indexed(("mean", "pulse"), ("mean", "temp")), indexed(("max", "pulse"), ("max", "temp")), False),
        (indexed((1, 220045), (1, 220179)), indexed((2, 220179), (2, 220045)), False),
        (indexed((1, 0), (1, 1)), indexed((2, 1), (2, 0)), True),
        (indexed(("x", 0), ("x", 1)), indexed(("y", 1), ("y", 0)), True),
        (indexed(("x", "05JAN2020"), ("x", "06JAN2020")), indexed(("y", "06JAN2020"), ("y", "07JAN2020")), True),
        (indexed((0, "icu"), (1, "icu")), indexed((0, "ward"), (1, "icu")), True),
        (indexed((0, "icu"), (1, "icu"), (2, "ward")), indexed((1, "icu"), (0, "icu"), (2, "ward")), True),
        (indexed(("v1", "am"), ("v1", "pm")), indexed(("v1", "am"), ("v1", "pm"), ("v2", "am")), True),
        (*(labelled(*order).unstack() for order in [("pulse", "temp"), ("temp", "pulse")]), False),
        (labelled("pulse", "temp").unstack(), labelled("pulse", "temp").unstack(), True),
        (tuples("pulse", "temp"), tuples("temp", "pulse"), False),
        (tuples("pulse", "temp")[0], tuples("temp", "pulse")[0], False),
        (labelled("pulse", "temp"), tuples("temp", "pulse"), False),
        (tuples("pulse", "temp"), tuples("pulse", "temp"), True),
        # Dates as text, and names that look like them.
        *((dated("2020-01-01", form), dated("2021-05-01", form), True) for form in DATES),
        (dated("2020-01-01", "%d%b%Y").T, dated("2020-02-01", "%d%b%Y").T, True),
        (dated("2020-01-01 08:00", "%Hh%M", "h"), dated("2020-01-01 09:00", "%Hh%M", "h"), True),
        (indexed("2020-01", "2020-01", "2020-02"), indexed("2020-01", "2020-02", "2020-02"), True),
        (dated("2020-01-01", "%d%b%Y"), dated("2021-05-01", "%d%b%Y")[["temp", "pulse"]], False),
        (indexed("OCT 01", "OCT 02"), indexed("OCT 02", "OCT 01"), False),
        (indexed("2028-9", "1975-2"), indexed("2028-9", "2019-8"), False),
        (indexed("SEPT11", "MARCH10"), indexed("SEPT11", "OCT4"), False),
        (indexed("20030101", "40762499"), indexed("20030101", "21490872"), False),
        (indexed("pulse", "titre 1:10"), indexed("titre 1:10", "pulse"), False),
        # Channels beside each patient's own times.
        (timed(2020, "hr", "bp").stack(), timed(2021, "bp", "hr").stack(), False),
        (timed(2020, "hr", "bp").unstack(), timed(2021, "bp", "hr").unstack(), False),
        (timed(2020, "hr", "bp").stack(), timed(2021, "hr", "bp", "temp").stack(), False),
        (timed(2020, "hr", "bp").stack(), timed(2021, "bp", "hr", hours=1).stack(), False),
        (timed(2020, "hr", "bp").stack(), timed(2021, "hr").stack(), False),
        (timed(2020, "hr", "bp").unstack(), timed(2021, "hr", "bp", hours=3).unstack(), False),
        (timed(2020, "hr", "bp").stack(), timed(2021, "HR", "BP", hours=3).stack(), True),
        (timed(2020, "hr", "bp").stack(), timed(2021, "hr", "bp", hours=1).stack(), True),
        (timed(2020, "hr", "bp").unstack(), timed(2021, "hr", "bp").unstack(), True),
        (indexed((0, "icu"), (1, "icu")), indexed((2, "ward"), (3, "ward")), True),
        (indexed((0, "lab"), (0, "drug"), (1, "lab")), indexed((5, "drug"), (5, "lab")), True),
        (indexed((1, "am"), (1, "pm"), (2, "am"), (2, "pm")), indexed((4, "pm"), (5, "am"), (5, "pm")), True),
        (apart(timed(2020, "hr", "bp")), apart(timed(2021, "bp", "hr")), False),
        (apart(timed(2020, "hr", "bp")), apart(timed(2021, "bp")), False),
        (apart(timed(2020, 220045, 220179)), apart(timed(2021, 220179, 220045)), False),
        (apart(timed(2020, "hr", "bp")), apart(timed(2021, "hr", "bp", hours=3)), True),
        (apart(timed(2020, "hr")) * 2, apart(timed(2021, "hr")) * 3, True),
        (apart(indexed("pulse", "temp")), apart(indexed("pulse", "temp")), True),
        (apart(labelled(5, 3)), apart(labelled(2, 9)), True),
        (labelled(220045, 220050), labelled(220050, 220055), False),
        (labelled(220045, 220050), timed(2021, 220050), False),
        (labelled(220045, 220050), labelled(220045, 220050), True),
        (labelled(2019, 2020), labelled(2020, 2021), True),
        (timed(2020, 3600, 7200, 10800), labelled(7200, 10800), True),
        (stays("E1"), stays("E2", "E3"), True),
        (stays("E1", "E2"), stays("E3", "E4"), True),
        (pd.concat({"E1": timed(2020, "hr", "bp")}).stack(), pd.concat({"E2": timed(2021, "hr", "bp")}).stack(), True),
        (pd.concat({"E1": timed(2020, "hr", "bp")}).stack(), pd.concat({"E2": timed(2021, "bp", "hr")}).stack(), False),
        (timed(2020, "hr", "bp").stack(), timed(2021, "BP", "HR").stack(), False),
        # WFDB records, with their signals' names, and units after a colon.
        ("I II V1", "II I V1", False),
        ("I II V1", "II V1 ABP", False),
        ("I II", "II", False),
        ("II", "V1", False),
        ("I II", "I II:uV", False),
        ("? ?", "?:uV ?:uV", False),
        ("ECG ECG ABP", "ECG ABP ECG", False),
        ("I|II", "II|I", False),
        ("I II|I II", "I II|II I", False),
        ("I II", "I II|II V1", False),
        (labelled("I", "II"), "II I", False),
        ("I II aVL", "i ii AVL:mv", True),
        ("I II V1", "I II", True),
        ("II ABP:mmHg", "II ABP:mmHg", True),
        ("ECG ECG", "ECG ECG", True),
        ("I II", "? ?", True),
        ("# #", "# #", True),
        ("I|II", "I|II", True),
        ("I|II|V1", "I|II", True),
        ("I II|V1 II", "I II|V1 II", True),
        ("I II", "I II|I II", True),
        (labelled("I", "II"), "I II", True),
        (np.ones((2, 2)), "I II", True),
    ],
)
def test_a_series_keeps_its_channels_in_order(first: Any, second: Any, is_alike: bool, tmp_path: Path) -> None:
    """F424, F515, F516, F560, F581, F611, F612, F741, F743, F770"""
    if isinstance(first, str):
        first = recorded("a", first)[0]
    cell, second = recorded("b", second) if isinstance(second, str) else (second, second)
    table = pd.DataFrame([{"id": "a", "x": first}, {"id": "b", "x": cell}])
    if is_alike:
        patients.convert(table, tmp_path / "out", ["x"])
        np.testing.assert_array_equal(np.load(tmp_path / "out/2-0.npy"), second)
    else:
        with pytest.raises(tallyboard.SetupError, match=r"row 2.*another place"):
            patients.convert(table, tmp_path / "out", ["x"])


@pytest.mark.parametrize(
    ("layout", "segments", "is_alike"),
    [
        (None, "I II|I II", True),
        (None, "I II|i II:mv", True),
        (None, "# #:uV|# #:uV", True),
        (None, "ECG ECG:uV|ECG ECG:uV", True),
        (None, "I II|I II:uV", False),
        (None, "? ?|? ?:uV", False),
        (None, "I II|II I", False),
        ("I ABP:mmHg", "I|ABP:mmHg I", True),
        ("I ABP", "ABP:mmHg|I ABP:mmHg", True),
        ("I II", "II:uV|I II", False),
    ],
)
def test_a_records_segments_agree(layout: str | None, segments: str, is_alike: bool) -> None:
    """F771"""
    lines = [f"{name} 2" for name in recorded("part", segments)[0].split("|")]
    if layout:
        Path("layout.hea").write_text(
            "layout 2 250 0\n"
            + "".join(f"~ 0 1/{u or 'mV'} 16 0 0 0 0 {n}\n" for n, _, u in (s.partition(":") for s in layout.split()))
        )
        lines = ["layout 0", lines[0], "~ 2", lines[1]]
    length = 6 if layout else 4
    Path("whole.hea").write_text("\n".join([f"whole/{len(lines)} 2 250 {length}", *lines, ""]))
    if is_alike:
        scan = patients.read("whole.hea")
        assert scan.values.shape == (length, 2)
        assert "ABP" not in segments or scan.header == (("I", "mV"), ("ABP", "mmHg"))
    else:
        with pytest.raises(tallyboard.SetupError, match="segments"):
            patients.read("whole.hea")


SWAPPED = timed(2020, "hr", "bp"), timed(2021, "bp", "hr")
OWN_CLOCKS = [(0, "hr"), (1, "bp")], [(2, "bp"), (3, "hr")]


@pytest.mark.xfail(reason="F750")
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (timed(2020, "hr", "bp").stack(), timed(2021, "hr", "bp").stack().iloc[1:]),
        (timed(2020, "hr", "bp").stack(), timed(2021, "hr", "bp").unstack()),
        (timed(2020, 220045, 220179).stack(), timed(2021, 220179, 220045).stack()),
        (labelled(220179, 220180), labelled(220180, 220181)),
        (timed(2020, "hr", "bp").stack(), timed(2021, "temp", "spo2").stack()),
        tuple(pd.concat({name: timed(2020 + n, name)[name] for n, name in order}) for order in OWN_CLOCKS),
        tuple(table.melt().set_index("variable") for table in SWAPPED),
        tuple(table.stack().droplevel(0) for table in SWAPPED),
        tuple([column.T for column in apart(table)] for table in SWAPPED),
        (apart(timed(2020, 1, 2)), apart(timed(2021, 2, 1))),
    ],
    ids=[
        "a dropped gap",
        "levels in another order",
        "stacked ids",
        "a run of ids",
        "no name in common",
        "own clocks",
        "melted",
        "stacked without times",
        "tables of one row",
        "tables of one small id",
    ],
)
def test_channels_that_look_like_events_or_times_keep_their_places(first: Any, second: Any, tmp_path: Path) -> None:
    table = pd.DataFrame([{"x": first}, {"x": second}])
    with pytest.raises(tallyboard.SetupError):
        patients.convert(table, tmp_path / "out", ["x"])


@pytest.mark.xfail(reason="F581")
def test_small_ids_in_an_index_with_no_name_keep_their_order(tmp_path: Path) -> None:
    table = pd.DataFrame([{"x": items(7, 9)}, {"x": items(9, 7)}])
    with pytest.raises(tallyboard.SetupError):
        patients.convert(table, tmp_path / "out", ["x"])
