import json
import socket
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import onnx.numpy_helper
import onnx.parser

from conftest import AS_FLOATS
from consortium import patients, running


class BrokenLine:
    """Carries a team's connections, and ends them all each time that it has sent so many more bytes."""

    def __init__(self, every: int) -> None:
        self.every, self.sent = every, 0
        self.ends: list[socket.socket] = []
        self.lock = threading.Lock()

    def to(self, address: str) -> str:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.serve, args=(listener, address), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def serve(self, listener: socket.socket, address: str) -> None:
        host, port = address.rsplit(":", 1)
        while True:
            team = listener.accept()[0]
            member = socket.create_connection((host, int(port)))
            self.ends += [team, member]
            for way in (team, member, True), (member, team, False):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, counts: bool) -> None:
        with suppress(OSError), source:
            while data := source.recv(1 << 14):
                with self.lock:
                    before, self.sent = self.sent, self.sent + counts * len(data)
                    for end in self.ends if self.sent // self.every > before // self.every else ():
                        with suppress(OSError):
                            end.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)
                time.sleep(len(data) / 2e6)


def test_a_model_is_scored_though_no_connection_lasts_for_it(tmp_path: Path) -> None:
    model = onnx.parser.parse_model(
        '<ir_version: 8, opset_import: ["": 17]> risk (float[N, 4] x) => (float[N, 1] y)'
        "<float[4, 1] w = {0.05, 0, 0, 0}, float[1] b = {-3.002}> { z = Gemm(x, w, b)  y = Sigmoid(z) }"
    )
    padding = np.frombuffer(np.random.default_rng(1).bytes(6 << 20), np.int32)  # which does not compress
    model.graph.initializer.append(onnx.numpy_helper.from_array(padding, "unused"))
    file = model.SerializeToString()
    line = BrokenLine(every=len(file) * 4 // 10)
    with running(tmp_path, patients(4000, 2, 1), ["well", "ill"], AS_FLOATS, members=4) as two:
        trust = json.loads(Path(str(two.teams[0].trust)).read_text())
        for card in trust["members"]:
            card["api_address"] = line.to(card["api_address"])
        (tmp_path / "far.json").write_text(json.dumps(trust))
        score = replace(two.teams[0], trust=tmp_path / "far.json").submit(file)
    assert score.matrix.to_numpy().tolist() == two.matrix(two.records.age > 60.04)
    assert len(file) < line.sent < 1.3 * len(file)
