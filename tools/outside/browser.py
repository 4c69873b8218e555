"""Chromium, driven by its DevTools protocol over a pipe: one JSON message after another, each ended by a zero byte."""
import itertools
import json
import os
import subprocess

from consortium import until


class Browser:
    def __init__(self, command: list[str]) -> None:
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe", "--user-data-dir=tmp/browser"]  # its sandbox refuses root
        self.process = subprocess.Popen(["sh", "-c", 'exec "$@" 3<&0 4>&1 >>browser.log 2>&1', "sh", *command, *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.numbers, self.tab = itertools.count(), {}
        self.tab = self.call("Target.attachToTarget", flatten=True, **self.call("Target.createTarget", url="about:blank"))

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def call(self, method: str, **params: object) -> dict:
        number = next(self.numbers)
        self.process.stdin.write(json.dumps({"id": number, "method": method, "params": params, **self.tab}).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            message = json.loads(b"".join(iter(lambda: self.process.stdout.read(1) or b"\0", b"\0")))
            if message.get("id") == number:
                if "error" in message:
                    raise RuntimeError(f"{method}: {message['error']}")
                return message["result"]

    def evaluate(self, expression: str) -> dict:
        return self.call("Runtime.evaluate", expression=expression)["result"]

    def check(self, address: str, files: dict[str, str]) -> str:
        """Gives the page's form those files, and returns the state in which it ends."""
        self.call("Page.navigate", url=address)
        until(lambda: self.evaluate("document.readyState == 'complete' && document.querySelector('.verifier:not([data-state])') != null").get("value"), 60)
        for name, path in files.items():
            self.call("DOM.setFileInputFiles", files=[os.path.abspath(path)], objectId=self.evaluate(f"document.querySelector('input[name={name}]')")["objectId"])
        self.evaluate("document.querySelector('.verifier button').click()")
        def state() -> str:
            return self.evaluate("document.querySelector('.verifier').dataset.state").get("value", "")
        until(lambda: state() not in ("", "checking"), 120)
        return state()
