from pathlib import Path

import pytest

import tallyboard

STORED = Path(__file__).parents[2] / "internal/lab/golden/testdata/v2"


def test_a_training_receipt_is_named_and_not_called_bad() -> None:
    with pytest.raises(tallyboard.TallyboardError, match="valid receipt of a trained model") as raised:
        tallyboard.Client(trust=STORED / "trust.json").verify(STORED / "training.receipt")
    assert not isinstance(raised.value, tallyboard.BadReceipt)
