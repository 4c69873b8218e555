"""The search for what must stay in a hospital: in what members keep, in what teams were given, and at the other hospitals."""
import functools
import multiprocessing
import os

import numpy as np

import models


def printed(numbers):
    """As JSON, a CSV file or Go would."""
    return [gap.join(map(str, numbers)).encode() for gap in (",", ", ", " ")]


def secrets(clients, scores):
    """Patients' ids, some records' features and some histograms, each with its hospital and what it is."""
    consortium, needles = clients.consortium, {}
    for hospital in consortium.hospitals:
        needles[f"patient-{hospital}-".encode()] = hospital, "patients' ids"
    for (challenge, _, hospital), table in list(consortium.tables.items())[:2]:
        row = max(table["x"], key=lambda row: len(str(row)))  # which no other numbers will spell by chance
        for needle in [*printed(row), *(np.array(row, kind).tobytes() for kind in ("<f4", "<f8", "<i4"))]:
            needles[needle] = hospital, f"record in {challenge}"
    for score in [s for s in scores if s.get("histogram") and not consortium.challenges[s["challenge"]]["predicts"] and not s["final"]][:5]:
        for hospital in score["hospitals"][:4]:
            table = consortium.tables[score["challenge"], "test", hospital]
            counts = models.histograms(clients.files[clients.original(score)], table["x"], table["y"], score["bins"]["edges"])[0][1]
            middle = counts[len(counts) // 2 - 8:len(counts) // 2 + 8].tolist()
            if sum(c > 1 for c in middle) >= 10 and max(middle) < 128:
                for needle in [bytes(middle), np.array(middle, "<u8").tobytes(), *printed(middle)]:
                    needles[needle] = hospital, f"counts for tally {score['tally']}"
    return needles


def secrets_in(needles: dict[bytes, tuple[str, str]], path: str) -> list[tuple[str, str]]:
    if not os.path.isfile(path):
        return []
    with open(path, "rb") as file:
        content = file.read()
    starts = {start for start in {needle[:9] for needle in needles} if start in content}  # all ids begin alike, so they take one pass
    return [secret for needle, secret in needles.items() if needle[:9] in starts and needle in content]


def search(clients, scores, blocks):
    consortium, needles = clients.consortium, secrets(clients, scores)
    with open("blocks", "wb") as file:
        file.write(blocks)
    def under(*tops):
        return [os.path.join(folder, name) for top in tops for folder, _, names in os.walk(top) for name in names]
    places = {"members": under(*consortium.members, "receipts") + ["blocks"] + [f"{h}/log" for h in consortium.hospitals],
              "teams": under("teams", "state", "receipts") + ["blocks", "told-to-clients"], "hospitals": under(*consortium.hospitals)}
    for among, paths in places.items():
        found, at_home = [], 0
        look = functools.partial(secrets_in, needles)
        if len(scores) > 1000:  # which can leave 50 GB
            with multiprocessing.get_context("spawn").Pool() as pool:
                held = pool.map(look, paths)
        else:
            held = map(look, paths)
        for path, its in zip(paths, held):
            for hospital, what in its:
                if among == "hospitals" and path.startswith(f"{hospital}/"):
                    at_home += 1
                else:
                    found.append(f"{hospital}'s {what} in {path}")
        clients.history.write("search", among=among, files=len(paths), needles=len(needles), found=found, at_home=at_home)
