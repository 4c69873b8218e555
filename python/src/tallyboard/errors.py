"""What can go wrong. Each message says what to do next."""


class TallyboardError(Exception):
    """The base of every error here."""


class SetupError(TallyboardError):
    """The program, the trust file, the key or the challenge's name is missing or unusable."""


class Unreachable(TallyboardError):
    """No member gave a proved answer in time. Try again: the same model counts only once."""


class Refused(TallyboardError):
    """The request changed nothing and took no quota. Sending it again as it is will not help."""


class BadModel(Refused):
    """The model does not pass admission, or its published score would be far from its exact one."""


class NotAllowed(Refused):
    """The key may not do this. A team needs the organiser's invitation."""


class NotFound(Refused):
    """There is no such challenge or submission."""


class NotOpen(Refused):
    """The challenge has not opened, or has closed."""


class QuotaExceeded(Refused):
    """The team has used today's submissions."""


class BudgetSpent(Refused):
    """The challenge's privacy budget allows the team no more scores. It does not reset."""


class ConversionError(TallyboardError):
    """The model cannot be turned into ONNX that predicts as it does. Nothing was sent."""


class BadReceipt(TallyboardError):
    """The receipt does not prove its score. Do not rely on it."""


class SetAside(TallyboardError):
    """The members set the submission aside. It stays saved and took its quota, but will never be scored."""


class StillPending(TallyboardError):
    """The wait ended before the score came. The submission is saved, and goes on."""

    def __init__(self, number: int) -> None:
        super().__init__(number)
        self.number = number

    def __str__(self) -> str:
        return f"submission {self.number} is saved, but has no score yet; call wait({self.number}) to go on waiting"


class TallyboardWarning(UserWarning):
    """Something that may make a score differ from what you expect."""
