"""A series has the challenge's channels, in its order, or is refused with the words to add."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import tallyboard
from tallyboard import _program, patients

VITALS = pd.DataFrame({"hr": [60, 70, 80], "bp": [120, 130, 140]})
SWAPPED = VITALS[["bp", "hr"]]


def terms(described: str = 'shape = [3, 2], channels = ["hr", "bp"]') -> str:
    if not Path("organiser.card").exists():
        _program.run(["keygen", "organiser", "organiser"])
    Path("c.toml").write_text(
        'name = "c"\norganiser = "organiser.card"\nnoise = "off"\nlabel = "y"\nclasses = ["no", "yes"]\n'
        f'inputs = [{{ name = "x", {described} }}]',
        encoding="utf-8-sig",
    )
    return "c.toml"


def converted(*cells: Any, **options: Any) -> list[Any]:
    out = Path(f"out{len(list(Path().glob('out*')))}")
    patients.convert(pd.DataFrame([{"x": cell, "y": "no"} for cell in cells]), out, ["x"], **options)
    return [np.load(out / file) for file in pd.read_csv(out / "labels.csv").x]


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


def test_a_whole_hospital_cannot_have_its_channels_in_another_order() -> None:
    """N3"""
    enrol = ["challenge", "records", f"--challenge={terms()}"]
    np.testing.assert_array_equal(converted(SWAPPED, SWAPPED, challenge="c.toml"), [VITALS] * 2)
    assert "hr|bp" in _program.run([*enrol, "out0"])["csv"]
    converted(SWAPPED, channels={"x": ["bp", "hr"]})
    with pytest.raises(tallyboard.TallyboardError, match=r'the channels must be "hr\|bp"'):
        _program.run([*enrol, "out1"])
    converted(SWAPPED.to_numpy())
    with pytest.raises(tallyboard.TallyboardError, match="does not say which channels x has"):
        _program.run([*enrol, "out2"])


@pytest.mark.parametrize("source", ["challenge", "operator"])
def test_columns_are_picked_by_name_whatever_the_index(source: str) -> None:
    """F424, F516, F612, F743, F770, F801"""
    times = pd.date_range("2020", periods=3, freq="h")
    cells = [
        VITALS,
        SWAPPED.rename(columns={"bp": " BP", "hr": "Hr"}),
        SWAPPED.assign(time=times, ward="icu")[["time", "bp", "ward", "hr"]],
        SWAPPED.set_axis(times),
        SWAPPED.set_axis([7, 2, 5]),
        SWAPPED.set_axis(pd.MultiIndex.from_tuples([("E1", 0), ("E1", 1), ("E2", 0)])),
    ]
    options: Any = {"challenge": terms()} if source == "challenge" else {"channels": {"x": ["hr", "bp"]}}
    np.testing.assert_array_equal(converted(*cells, **options), [VITALS] * len(cells))
    np.testing.assert_array_equal(converted([SWAPPED, VITALS], **options), [[VITALS] * 2])


def test_numbers_are_names_too() -> None:
    cells = [VITALS.set_axis([220179, 220180], axis=1), SWAPPED.set_axis([220180.0, 220179.0], axis=1)]
    np.testing.assert_array_equal(converted(*cells, channels={"x": [220179, "220180"]}), [VITALS] * 2)


def test_channels_lie_along_the_challenges_side() -> None:
    first = terms('shape = [2, 3], channels = ["hr", "bp"], channel_side = 1')
    cells = [SWAPPED, SWAPPED.T.to_numpy(), [SWAPPED.bp.tolist(), SWAPPED.hr.tolist()]]
    np.testing.assert_array_equal(converted(*cells, challenge=first, channels={"x": ["bp", "hr"]}), [VITALS.T] * 3)
    with pytest.raises(tallyboard.SetupError, match="does not have the 2 stated channels"):
        converted(SWAPPED.to_numpy(), challenge=first, channels={"x": ["bp", "hr"]})


@pytest.mark.parametrize(
    "cell",
    [
        VITALS.T,
        VITALS.T.set_axis([7, 9]),
        VITALS[["hr"]],
        VITALS[["hr", "bp", "hr"]],
        VITALS.set_axis(pd.MultiIndex.from_product([["mean"], ["hr", "bp"]]), axis=1),
        VITALS.stack(),
        VITALS.stack().iloc[1:],
        VITALS.stack().droplevel(0),
        VITALS.unstack(),
        VITALS.melt().set_index("variable"),
        VITALS.loc[0],
        VITALS.to_dict("list"),
        VITALS.to_records(index=False),
        list(VITALS.itertuples(index=False)),
        (VITALS.hr, VITALS.bp),
        [VITALS[["hr"]], VITALS[["bp"]]],
        [VITALS[["hr"]].T, VITALS[["bp"]].T],
        [VITALS, VITALS.to_numpy()],
    ],
)
def test_every_other_labelled_form_is_refused(cell: Any) -> None:
    """F515, F560, F581, F611, F750"""
    with pytest.raises(tallyboard.SetupError, match="1 of 2 patients cannot be read:\n  row 2, column x"):
        converted(VITALS, cell, channels={"x": ["hr", "bp"]})


def test_what_is_not_named_is_asked_for() -> None:
    words = r'channels=\{"x": \["NAME", ...\]\} \(--channels x NAME ...\)'
    for cell, challenge in [(VITALS, None), (recorded("a", "I II")[0], None), (VITALS.to_numpy(), terms())]:
        with pytest.raises(tallyboard.SetupError, match=words):
            converted(cell, challenge=challenge)
    with pytest.raises(tallyboard.SetupError, match=words):
        converted(VITALS, challenge=terms("shape = [3, 2]"))
    for channels in {"x": "hr"}, {"x": {"hr", "bp"}}, {"x": ["hr", "hr"]}, {"vitals": ["hr", "bp"]}:
        with pytest.raises(tallyboard.SetupError, match=r"as a list|not one of the inputs"):
            converted(VITALS, channels=channels)


@pytest.mark.parametrize(
    ("signals", "places"),
    [
        ("II I", [1, 0]),
        ("V1 i II:mv", [1, 2]),
        ("? ?", [0, 1]),
        ("# #", [0, 1]),
        ("II V1", "one channel named I,"),
        ("I ?", "one channel named II,"),
        ("I II I", "one channel named I,"),
        ("I|II", "one channel named II,"),
        ("II:uV I", "II is in uV, and in mV"),
    ],
)
def test_a_records_signals_are_picked_by_name_and_keep_one_unit(signals: str, places: Any) -> None:
    """F741"""
    first, (cell, values) = recorded("a", "I II")[0], recorded("b", signals)
    if isinstance(places, str):
        with pytest.raises(tallyboard.SetupError, match=f"row 2.*{places}"):
            converted(first, cell, channels={"x": ["I", "II"]})
    else:
        np.testing.assert_array_equal(converted(first, cell, channels={"x": ["I", "II"]})[1], values[:, places])


def test_signals_with_no_names_keep_one_unit_too() -> None:
    with pytest.raises(tallyboard.SetupError, match=r"row 2.*a signal is in uV"):
        converted(recorded("a", "? ?")[0], recorded("b", "? ?:uV")[0])


def test_names_that_only_later_segments_have_count() -> None:
    """F803"""
    lines = [f"{part} 2" for part in recorded("part", "? ?|II I")[0].split("|")]
    Path("whole.hea").write_text("\n".join(["whole/2 2 250 4", *lines, ""]))
    np.testing.assert_array_equal(converted("whole.hea", channels={"x": ["I", "II"]}), [[[1, 0], [3, 2]] * 2])


def test_a_signal_that_only_the_layout_has_is_all_gaps() -> None:
    """F800"""
    Path("layout.hea").write_text("layout 2 250 0\n~ 0 1/mV 16 0 0 0 0 II\n~ 0 1/mmHg 16 0 0 0 0 ABP\n")
    for name, segments in (("a", "II ABP:mmHg|II"), ("b", "II|II")):
        lines = [f"{part} 2" for part in recorded(name, segments)[0].split("|")]
        Path(f"whole{name}.hea").write_text("\n".join([f"whole{name}/3 2 250 4", "layout 0", *lines, ""]))
    _, second = converted("wholea.hea", "wholeb.hea", channels={"x": ["ABP", "II"]})
    np.testing.assert_array_equal(second, [[np.nan, 0], [np.nan, 1]] * 2)


def test_lists_of_recordings_may_have_any_length() -> None:
    """F804"""
    cell, values = recorded("a", "II I")
    got = converted([cell], [cell] * 2, channels={"x": ["I", "II"]})
    np.testing.assert_array_equal(np.concatenate(got), [values[:, ::-1]] * 3)


def test_the_command_takes_each_statement() -> None:
    np.save("x.npy", SWAPPED)
    Path("table.csv").write_text("x,y\nx.npy,no\n")
    options = ["--inputs", "x", "--channels", "x", "bp", "hr", "--challenge", terms()]
    subprocess.run([sys.executable, "-m", "tallyboard.patients", "table.csv", "out", *options], check=True)
    np.testing.assert_array_equal(np.load("out/1-0.npy"), VITALS)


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
