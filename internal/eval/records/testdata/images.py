"""Writes the .npz files beside it, so that the tests read what NumPy itself writes."""

import numpy as np

images = np.arange(24).reshape(2, 3, 2, 2)
rest = {"outcome": np.array([[1], [0]], "uint8"), "sex": np.array(["female", "male"]), "id": np.array([-7, 2**60 + 1])}
np.savez_compressed("bytes.npz", images=(images * 10).astype("uint8"), **rest)
np.savez_compressed("floats.npz", images=(images * 10).astype("float32").reshape(2, 12), **rest)
np.savez_compressed("channels-last.npz", images=images.transpose(0, 2, 3, 1).copy(), **rest)
np.savez_compressed("fortran.npz", images=np.asfortranarray(images), **rest)
np.savez_compressed("short.npz", images=images, **{**rest, "outcome": np.array([1])})
