"""Makes a stopped consortium by a version's own commands, and pins what they print of it.

    .cache/venv/bin/python internal/lab/golden/testdata/maker/make.py PROGRAMS OUT

PROGRAMS is a folder such as bin. OUT is a new folder, such as internal/lab/golden/testdata/consortium-v2.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import inputs

# A score can leave one hospital out only if there are ten. Five join the other challenges, which halves their evidence.
HOSPITALS = [f"hospital-{i:02}" for i in range(1, 11)]
FIVE = HOSPITALS[:5]
SEPSIS_OPEN_S = 45
PART_BYTES = 1_900_000
# These keys hold wording, or follow the clock or the ledger's height.
NOT_PINNED = {"words", "warning", "warnings", "not_proved", "steps", "checks", "allowance", "height", "time"}
NOT_PINNED |= {"quota_left", "quota_resets", "scores_left", "submissions_left"}


def run(command: str) -> Any:
    """Types a command, by default as team-1, and returns what it prints."""
    print(time.strftime("%X"), "tallyboard", command, file=sys.stderr)
    done = subprocess.run(["tallyboard", *command.split(), "--json"], capture_output=True, text=True, timeout=300)
    if done.returncode:
        raise RuntimeError(done.stdout + done.stderr)
    return json.loads(done.stdout or "null")


def until(holds: Callable[[], object]) -> None:
    for _ in range(180):
        if holds():
            return
        time.sleep(1)
    raise TimeoutError


@contextlib.contextmanager
def up(*flags: str) -> Iterator[dict[str, Any]]:
    """Runs the consortium that is in the current folder."""
    with subprocess.Popen(["tallyboard", "up", "--dir", ".", "--json", *flags], stdout=subprocess.PIPE) as process:
        try:
            printed = b""
            for line in process.stdout:
                printed += line
                if line == b"}\n":
                    break
            yield json.loads(printed)
        finally:
            process.send_signal(signal.SIGINT)


def edit(path: Path, change: Callable[[str], str]) -> None:
    """Replaces a file whole, since a node may be reading it."""
    draft = path.with_suffix(".draft")
    draft.write_text(change(path.read_text()))
    draft.replace(path)


class Story:
    """Plays every party, in the current folder."""

    def __init__(self) -> None:
        self.patients = inputs.Patients()
        self.scores: dict[int, str] = {}  # the model of each published score, if it has one, by its number
        self.pending: dict[int, str] = {}
        self.pins: dict[str, list[dict[str, Any]]] = {"offline": [], "online": [], "pending": [], "new": []}

    def describe(self, challenge: str, folder: Path, terms: str = "") -> Path:
        self.patients.draw(challenge, 1000).drop(columns="id").to_csv(folder / f"{challenge}-sample.csv", index=False)
        path = folder / f"{challenge}.toml"
        path.write_text(terms + inputs.challenge_file(challenge))
        return path

    def found(self, drafts: Path) -> None:
        records = drafts / "records"
        records.mkdir(parents=True)
        for name in HOSPITALS:
            self.patients.draw("triage", 150).to_csv(records / f"{name}.csv", index=False)
        with up(f"--challenge-file={self.describe('triage', drafts)}", f"--records-dir={records}", "--teams=4"):
            run("profile set team-1 --trust trust.json --key teams/team-1.key --challenge readmission")
        # These two commands write whole paths, with which the folder could not move.
        edit(Path(os.environ["TALLYBOARD_PROFILES"]), lambda text: text.replace(os.getcwd(), ".."))
        for name in HOSPITALS:
            shutil.move(records / f"{name}.csv", f"hospitals/{name}/triage.csv")
            edit(Path("hospitals", name, "hospital.toml"), lambda text: re.sub(r'"/.*\.csv"', '"triage.csv"', text))
        for member in Path("members").iterdir():
            (member / "archive").mkdir()
            edit(member / "member.toml", lambda text: 'archive = "archive"\n' + text)
            run(f"member mark-archive --plain-folder --config {member}/member.toml")
        inputs.write_models(Path("models"), self.patients)

    def open(self, challenge: str, sets: dict[str, int], terms: str = "") -> None:
        """Takes a challenge from its file to its opening. sets has the size of each of a hospital's sets."""
        path = self.describe(challenge, Path("challenges"), terms)
        for member in ("member-1", "member-2"):
            run(f"member admit challenge {path} --config members/{member}/member.toml")
        for i, name in enumerate(FIVE):
            lines = ["", "[[challenge]]", f'name = "{challenge}"']
            for key, size in sets.items():
                file = f"{challenge}-{key}.csv"
                self.patients.draw(challenge, size + 10 * i).to_csv(f"hospitals/{name}/{file}", index=False)
                lines.append(f'{key} = "{file}"')
            if challenge == "outcomes":
                lines.append("allow_exact_counts = true")
            if challenge == "readmission":
                lines += ['training.teams = ["team-1"]', "training.epsilon = 8.0", "training.delta = 1e-6"]
            if challenge == "readmission" and i == 0:
                lines += ["require_approval = true", 'approved_teams = ["team-1", "team-2", "team-3"]']
            edit(Path("hospitals", name, "hospital.toml"), lambda text, lines=lines: text + "\n".join(lines) + "\n")
            pages = run(f"hospital check --no-records --config hospitals/{name}/hospital.toml")
            accepted = ",".join(page["fingerprint"] for page in pages)
            run(f"hospital enrol --accept {accepted} --config hospitals/{name}/hospital.toml")
        cards = sorted(Path("teams").glob("*.card"))
        for card in cards[:1] if challenge == "validation" else cards:
            run(f"challenge invite {challenge} {card} --key organiser/organiser.key")
        run(f"challenge open {challenge} --key organiser/organiser.key")

    def score(self, challenge: str, team: int, model: str, flags: str = "") -> int:
        number = submit(challenge, team, model, flags)
        self.await_score(number, model)
        return number

    def withdraw(self, challenge: str, hospital: str) -> None:
        first_row = Path("hospitals", hospital, f"{challenge}-records.csv").read_text().splitlines()[1]
        run(f"hospital withdraw {first_row.split(',')[0]} --config hospitals/{hospital}/hospital.toml")

    def await_score(self, number: int, model: str) -> None:
        score = run(f"status {number} --wait --receipt ../{number}.receipt")["score"]
        self.scores[number] = scored_file(score["challenge"], model)

    def play(self) -> None:
        with up() as running:
            self.open("validation", {"records": 600})
            self.scores[run("submit --challenge validation --wait")["score"]["tally"]] = ""  # hospitals ran the model

            self.open("outcomes", {"records": 200})
            self.score("outcomes", 1, "every-target")

            closes = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + SEPSIS_OPEN_S))
            self.open("sepsis", {"records": 1000, "final_records": 600}, f"closes = {closes}\n")
            run(f"final choose {self.score('sepsis', 1, 'linear')}")
            self.score("sepsis", 2, "no-lactate")

            self.open("readmission", {"records": 2000, "final_records": 300, "training.records": 400})
            Path("receipts").mkdir()
            run("train models/job.toml --out models/trained.onnx --receipt ../training.receipt")
            for team, model in enumerate(["trained", "forest", "network"], 1):
                self.score("readmission", team, model)

            self.open("survival", {"records": 4000})
            self.score("survival", 1, "survival")

            self.open("mortality", {"records": 2000})
            self.withdraw("mortality", FIVE[0])
            self.score("mortality", 1, "linear")
            self.score("mortality", 2, "no-age", "--against models/linear.onnx")

            self.score("triage", 1, "bayes")
            stop(running["hospitals"][-1])
            narrow = self.score("triage", 2, "linear")
        with up():
            until(lambda: run(f"status {narrow}").get("rescored_as"))
            self.await_score(run(f"status {narrow}")["rescored_as"], "linear")
            until(lambda: len(ranked("sepsis --final")) == 2)
            for score in ranked("sepsis --final"):
                self.await_score(score["tally"], {"team-1": "linear", "team-2": "no-lactate"}[score["team"]])

    def pin(self, when: str, command: str) -> Any:
        printed = pinned(run(command))
        self.pins[when].append({"command": command, "printed": printed})
        return printed

    def pin_receipt(self, name: str, fetch: str, model: str = "") -> None:
        """Stores a receipt. One that is fetched afresh must prove the same. fetch ends with the flag for the file."""
        flags = f" --model {model}" if model else " --allow-short"
        run(f"{fetch} receipts/{name}.receipt")
        printed = self.pin("offline", f"verify receipts/{name}.receipt{flags}")
        self.pins["online"] += [
            {"command": f"{fetch} ../fresh-{name}.receipt", "printed": {}},
            {"command": f"verify ../fresh-{name}.receipt{flags}", "printed": printed},
        ]

    def pin_and_stop(self) -> None:
        with up() as running:
            for number, model in self.scores.items():
                status = self.pin("online", f"status {number}")
                if status["challenge"] == "readmission":  # a team's latest submission counts, and two are still to come
                    del status["final"]["counts"]
                if status["challenge"] == "sepsis":  # until only the archives have its evidence
                    until(lambda: not any(Path("members").glob(f"*/data/evidence/{status['submission']}")))
                self.pin_receipt(f"{number}-{status['challenge']}", f"receipt {number} --out", model)
                self.pin_receipt(f"{number}-{status['challenge']}-short", f"receipt {number} --short --out")
                hospital = min(status["score"]["hospitals"])
                self.pin("online", f"hospital audit {number} --config hospitals/{hospital}/hospital.toml")
            self.pin_receipt("training", "train wait --out ../trained.onnx --receipt", "models/trained.onnx")
            self.pin("online", "train status")
            for board in [*inputs.TERMS, "sepsis --final"]:
                printed = self.pin("online", f"leaderboard --challenge {board}")
                if board == "readmission":  # these follow the latest score, and two are still to come
                    for key in ("epsilon_spent", "budget_spent", "coin"):
                        del printed["privacy"][key]
            self.pin("online", "final show --challenge sepsis")

            # One submission is left half collected, and two have reached no hospital.
            stop(running["hospitals"][4])
            half = submit("readmission", 2, "no-age")
            until(lambda: "4 of 5" in subprocess.check_output(["tallyboard", "status", str(half)], text=True))
            for hospital in running["hospitals"][:4]:
                stop(hospital)
            self.pending = {
                half: scored_file("readmission", "no-age"),
                submit("readmission", 3, "weak"): scored_file("readmission", "weak"),
                submit("outcomes", 2, "every-target-weak"): scored_file("outcomes", "every-target-weak"),
            }

    def pin_what_comes_next(self) -> None:
        """Scores what is pending, and two new models, so that later programs' figures can be held near these."""
        with up():
            for number, model in self.pending.items():
                self.pin("pending", f"status {number} --wait --model {model}")
            self.pin("new", "submit models/no-pulse.onnx --wait")
            self.pin("new", "submit models/every-target-no-pulse.onnx --challenge outcomes --wait")


def pinned(printed: Any) -> Any:
    if isinstance(printed, dict):
        return {key: pinned(value) for key, value in printed.items() if key not in NOT_PINNED}
    return [pinned(value) for value in printed] if isinstance(printed, list) else printed


def stop(node: dict[str, Any]) -> None:
    os.kill(node["pid"], signal.SIGTERM)
    until(lambda: not Path("/proc", str(node["pid"])).exists())


def submit(challenge: str, team: int, model: str, flags: str = "") -> int:
    sent = f"models/{model}.onnx --challenge {challenge} --key teams/team-{team}.key --title {model}"
    return run(f"submit {sent} --keep models/{challenge}-{model}.model {flags}")["tally"]


def scored_file(challenge: str, model: str) -> str:
    """Returns the integer model if there is one, since a later version may convert the same file differently."""
    kept = f"models/{challenge}-{model}.model"
    return kept if Path(kept).exists() else f"models/{model}.onnx"


def ranked(board: str) -> list[dict[str, Any]]:
    return [score for group in run(f"leaderboard --challenge {board}")["groups"] or [] for score in group["scores"]]


def main(programs: Path, out: Path) -> None:
    os.environ["PATH"] = f"{programs}:{os.environ['PATH']}"
    os.environ.update(TALLYBOARD_PROFILES="home/profiles.toml", TALLYBOARD_STATE="home/state")
    scratch = Path(tempfile.mkdtemp(prefix="tallyboard-"))
    print("working in", scratch, "which stays if this fails", file=sys.stderr)
    (scratch / "consortium").mkdir()
    os.chdir(scratch / "consortium")
    story = Story()
    story.found(scratch / "drafts")
    story.play()
    story.pin_and_stop()

    stored = scratch / "stored"
    shutil.copytree(".", stored / "consortium", ignore=shutil.ignore_patterns("log"))
    for path in stored.rglob("*"):
        if path.is_file() and any(bytes(folder) in path.read_bytes() for folder in (scratch, programs)):
            raise RuntimeError(f"{path} holds a path of this machine")
    story.pin_what_comes_next()
    (stored / "pins.json").write_text(json.dumps(story.pins))
    out.mkdir()
    # The long window finds the same evidence at each member and in the receipts.
    pack = f"""tar -c --sort=name --owner=0 --group=0 --numeric-owner -C "$0" consortium pins.json |
        zstd -15 --long=27 | split -d -a 1 -b {PART_BYTES} - consortium.tar.zst."""
    subprocess.run(["bash", "-o", "pipefail", "-c", pack, stored], cwd=out, check=True)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
