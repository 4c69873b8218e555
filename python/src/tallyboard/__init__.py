"""Trusted scores for medical AI models.

    import tallyboard

    tallyboard.join(code, "owls")  # once, with the code that the organiser sent
    score = tallyboard.submit(fitted_model, challenge="readmission")
    print(score.metrics["auroc"], score.receipt)
    tallyboard.leaderboard("readmission")

These functions take the trust file and the team's key from the default profile, or from variables
such as TALLYBOARD_TRUST, exactly as the command line does. To name them in code, make a Client.

This package signs nothing and checks no proof. It runs the tallyboard program, which comes with it,
so there is one verifier.
"""

from tallyboard.client import Client, to_onnx
from tallyboard.errors import (
    BadModel,
    BadReceipt,
    BudgetSpent,
    ConversionError,
    NotAllowed,
    NotFound,
    NotOpen,
    QuotaExceeded,
    Refused,
    SetAside,
    SetupError,
    StillPending,
    TallyboardError,
    TallyboardWarning,
    Unreachable,
)
from tallyboard.results import Challenge, Check, Privacy, Proof, Result, Score, Submission, Table, Target
from tallyboard.statements import Statements
from tallyboard.terms import challenge_template, check_challenge

_default = Client()
challenge = _default.challenge
check = _default.check
choose = _default.choose
compare = _default.compare
final = _default.final
integer_model = _default.integer_model
join = _default.join
leaderboard = _default.leaderboard
report = _default.report
sample = _default.sample
submit = _default.submit
verify = _default.verify
wait = _default.wait
wait_final = _default.wait_final

__all__ = [
    "BadModel",
    "BadReceipt",
    "BudgetSpent",
    "Challenge",
    "Check",
    "Client",
    "ConversionError",
    "NotAllowed",
    "NotFound",
    "NotOpen",
    "Privacy",
    "Proof",
    "QuotaExceeded",
    "Refused",
    "Result",
    "Score",
    "SetAside",
    "SetupError",
    "Statements",
    "StillPending",
    "Submission",
    "Table",
    "TallyboardError",
    "TallyboardWarning",
    "Target",
    "Unreachable",
    "challenge",
    "challenge_template",
    "check",
    "check_challenge",
    "choose",
    "compare",
    "final",
    "integer_model",
    "join",
    "leaderboard",
    "report",
    "sample",
    "submit",
    "to_onnx",
    "verify",
    "wait",
    "wait_final",
]
