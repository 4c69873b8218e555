"""Writes an archive of JPEG and PNG files. Each one's comment has its height, its width and the SHA-256 of Pillow's RGB planes.

Usage: images.py OUT.zip [PHOTOGRAPH...]. It needs Pillow, and libjpeg-turbo's cjpeg for what Pillow cannot write.
images.zip is its output for no photograph.
"""

import hashlib
import io
import itertools
import struct
import subprocess
import sys
import zipfile
import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from PIL import Image

random = np.random.default_rng(0)


def made_up(width: int, height: int) -> Image.Image:
    y, x = np.mgrid[:height, :width]
    waves = np.stack([128 + 150 * np.sin(x / (2 + c) + y / (5 - c) + c) for c in range(3)], -1)
    waves[: height // 2, : width // 2] = 90  # so that whole blocks are empty
    noise = random.normal(0, 30, waves.shape) * (x >= width // 2)[..., None]
    return Image.fromarray((waves + noise).clip(0, 255).astype("u1"))


def saved(image: Image.Image, kind: str, **options: Any) -> bytes:
    image.save(file := io.BytesIO(), kind, **options)
    return file.getvalue()


def jpegs(image: Image.Image) -> Iterator[tuple[str, bytes]]:
    for subsampling, quality in itertools.product(["4:4:4", "4:2:2", "4:2:0"], [20, 75, 100]):
        yield f"{subsampling} {quality}", saved(image, "JPEG", subsampling=subsampling, quality=quality, optimize=quality == 20)
    yield "grey", saved(image.convert("L"), "JPEG")
    inks = saved(Image.merge("CMYK", [*image.split(), image.convert("L")]), "JPEG")
    transform = inks.index(b"Adobe") + 11
    yield "CMYK", inks
    yield "YCCK", inks[:transform] + b"\2" + inks[transform + 1 :]
    kinds = [f"-sample {s}" for s in ["1x1", "2x1", "1x2", "2x2", "4x1", "4x2", "1x4", "3x1", "2x2,2x1,1x2", "1x1,2x2,1x1"]]
    for kind in [*kinds, "-rgb", "-grayscale -sample 2x2", "-quality 3", "-quality 98"]:
        for order in "-optimize", "-restart 3B", "-progressive", "-progressive -restart 1B":
            done = subprocess.run(f"cjpeg {kind} {order}".split(), input=saved(image, "PPM"), capture_output=True, check=True)
            yield f"{kind} {order}", done.stdout


def png(colour: int, bits: int, interlaced: bool) -> bytes:
    """Pillow writes only some kinds. The gamma must have no effect."""
    values = random.integers(1 << bits, size=(11, 13, {0: 1, 2: 3, 3: 1, 4: 2, 6: 4}[colour]), dtype="u1")
    if colour & 4:
        values[..., -1] = 255
    adam7 = [(0, 0, 8, 8), (0, 4, 8, 8), (4, 0, 8, 4), (0, 2, 4, 4), (2, 0, 4, 2), (0, 1, 2, 2), (1, 0, 2, 1)]
    rows = [row for y, x, down, across in (adam7 if interlaced else [(0, 0, 1, 1)]) for row in values[y::down, x::across]]
    data = b"".join(b"\0" + np.packbits(np.unpackbits(row.reshape(-1, 1), 1)[:, -bits:]).tobytes() for row in rows)
    chunks = [b"IHDR" + struct.pack(">II5B", 13, 11, bits, colour, 0, 0, interlaced), b"gAMA" + struct.pack(">I", 70000)]
    chunks += [b"PLTE" + random.bytes(3 << bits)] * (colour == 3) + [b"IDAT" + zlib.compress(data), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(struct.pack(">I", len(c) - 4) + c + struct.pack(">I", zlib.crc32(c)) for c in chunks)


images = [made_up(*size) for size in [(1, 1), (4, 3), (5, 2), (16, 16), (18, 10), (41, 35)]]
images += [Image.open(path).convert("RGB") for path in sys.argv[2:]]
files = {f"{i}: {im.width} by {im.height} {name}.jpg": data for i, im in enumerate(images) for name, data in jpegs(im)}
for colour, depths in {0: [1, 2, 4, 8], 2: [8], 3: [1, 2, 4, 8], 4: [8], 6: [8]}.items():
    for bits, interlaced in itertools.product(depths, [False, True]):
        files[f"type {colour}, {bits} bits, interlaced {interlaced}.png"] = png(colour, bits, interlaced)
with zipfile.ZipFile(sys.argv[1], "w") as archive:
    for name, data in files.items():
        entry = zipfile.ZipInfo(name)
        pixels = np.asarray(Image.open(io.BytesIO(data)).convert("RGB")).transpose(2, 0, 1)
        entry.comment = f"{pixels.shape[1]} {pixels.shape[2]} {hashlib.sha256(pixels.tobytes()).hexdigest()}".encode()
        archive.writestr(entry, data, zipfile.ZIP_DEFLATED)
