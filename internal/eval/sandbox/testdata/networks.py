"""Exports untrained networks into a folder, for networks_test.go. Further arguments choose some by name."""

import json
import sys
from collections.abc import Callable
from pathlib import Path

import torch
import transformers
from torch import nn
from torchvision import models

torch.jit.interface = lambda kind: kind  # one of MONAI 1.6's networks names this, which PyTorch 2.16 has dropped
from monai.networks import nets  # noqa: E402

IMAGE, SERIES, TOKENS = (3, 224, 224), (48, 17), (128,)


class Wrapped(nn.Module):
    def __init__(self, inner: nn.Module, call: Callable[[nn.Module, torch.Tensor], torch.Tensor]) -> None:
        super().__init__()
        self.inner, self.call = inner, call

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return self.call(self.inner, x)


def on_pixels(network: nn.Module) -> nn.Module:
    return Wrapped(network, lambda inner, x: inner(x / 255))


def recurrent(layer: nn.Module) -> nn.Module:
    return nn.Sequential(Wrapped(layer, lambda inner, x: inner(x / 255)[0][:, -1]), nn.Linear(64, 2))


def encoder_and_decoder() -> nn.Module:
    down = [nn.Conv2d(3, 32, 3, 2, 1), nn.InstanceNorm2d(32), nn.LeakyReLU(), nn.Conv2d(32, 64, 3, 2, 1), nn.GroupNorm(8, 64)]
    up = [nn.ConvTranspose2d(64, 32, 3, 2, 1, 1), nn.PReLU(), nn.Upsample(scale_factor=2, mode="bilinear"), nn.Conv2d(32, 2, 3)]
    return nn.Sequential(*down, *up, nn.AdaptiveAvgPool2d(1), nn.Flatten())


NETWORKS: dict[str, tuple[tuple[int, ...], Callable[[], nn.Module]]] = {
    "resnet50": (IMAGE, lambda: on_pixels(models.resnet50(num_classes=2))),
    "efficientnet-b0": (IMAGE, lambda: on_pixels(models.efficientnet_b0(num_classes=2))),
    "convnext-tiny": (IMAGE, lambda: on_pixels(models.convnext_tiny(num_classes=2))),
    "swin-tiny": (IMAGE, lambda: on_pixels(models.swin_t(num_classes=2))),
    "vit-base": (IMAGE, lambda: Wrapped(
        transformers.ViTForImageClassification(transformers.ViTConfig()), lambda inner, x: inner(x / 255).logits)),
    "encoder-and-decoder": (IMAGE, lambda: on_pixels(encoder_and_decoder())),
    "bert-base": (TOKENS, lambda: Wrapped(
        transformers.BertForSequenceClassification(transformers.BertConfig()), lambda inner, x: inner(x.long()).logits)),
    "lstm": (SERIES, lambda: recurrent(nn.LSTM(17, 32, 2, batch_first=True, bidirectional=True))),
    "gru": (SERIES, lambda: recurrent(nn.GRU(17, 64, batch_first=True))),
}  # fmt: skip



def unet() -> nn.Module:
    """That of examples/fets."""
    inner = nets.UNet(3, 4, 4, (16, 32, 64), (2, 2), num_res_units=1)
    return Wrapped(inner, lambda inner, x: inner(nn.functional.pad(x / 255, (0, 1)))[..., :-1])


def nnunet() -> nn.Module:
    return on_pixels(nets.DynUNet(3, 4, 4, [3] * 4, [1, 2, 2, 2], [2] * 3, (16, 32, 64, 128)))


class Padded(nn.Module):
    """Without x_valid, it takes a patient's own sides."""

    def __init__(self, inner: nn.Module, width: int, call: Callable[..., torch.Tensor]) -> None:
        super().__init__()
        self.inner, self.head, self.call = inner, nn.Linear(width, 2) if width else nn.Identity(), call

    def forward(self, x: torch.Tensor, x_valid: torch.Tensor | None = None) -> torch.Tensor:
        return self.head(self.call(self.inner, x, x_valid))


def lstm(units: int, layers: int) -> nn.Module:
    def last(inner: nn.Module, x: torch.Tensor, valid: torch.Tensor | None) -> torch.Tensor:
        steps = inner(x / 255)[0]
        return steps[:, -1] if valid is None else steps[0, valid.sum(1).long() - 1]

    return Padded(nn.LSTM(17, units, layers, batch_first=True), units, last)


def attention() -> nn.Module:
    config = transformers.BertConfig(hidden_size=256, num_hidden_layers=4, num_attention_heads=4, intermediate_size=1024)
    inner = transformers.BertForSequenceClassification(config)
    return Padded(inner, 0, lambda inner, x, valid: inner(x.long(), attention_mask=valid).logits)


def resnet() -> nn.Module:
    def mean(inner: nn.Module, x: torch.Tensor, valid: torch.Tensor | None) -> torch.Tensor:
        if valid is None:
            return inner(x / 255).mean((2, 3))
        kept = valid[:, None, ::32, ::32]
        return (inner(x / 255) * kept).sum((2, 3)) / kept.sum()

    return Padded(nn.Sequential(*list(models.resnet18().children())[:-2]), 512, mean)


# These take a named input. Each has its least and its greatest sides, and says whether it draws a mask of four labels.
NAMED: dict[str, tuple[tuple[int, ...], tuple[int, ...], bool, Callable[[], nn.Module]]] = {
    "unet-3d": ((4, 240, 240, 155), (4, 240, 240, 155), True, unet),
    "nnunet-3d": ((4, 128, 128, 128), (4, 128, 128, 128), True, nnunet),
    "varying-nnunet-3d": ((4, 64, 96, 96), (4, 128, 128, 128), True, lambda: Padded(nnunet(), 0, lambda inner, x, _: inner(x))),
    "varying-lstm": ((4, 17), (168, 17), False, lambda: lstm(256, 2)),
    "varying-small-lstm": ((4, 17), (168, 17), False, lambda: lstm(32, 1)),
    "varying-bert": ((8,), (256,), False, attention),
    "varying-resnet18": ((3, 128, 128), (3, 320, 320), False, resnet),
}


def export(file: str, make: Callable[[], nn.Module], *shapes: tuple[int, ...], open_axes: list[int] | None = None) -> None:
    if file.split(".")[0] in sys.argv[2:] or not sys.argv[2:]:
        dynamic = open_axes and ({axis + 1: f"side{axis}" for axis in open_axes},)
        how = {"dynamic_shapes": dynamic, "output_names": ["y"], "external_data": False, "verbose": False}
        torch.onnx.export(make().eval(), tuple(torch.ones(1, *shape) for shape in shapes), folder / file, **how)


folder = Path(sys.argv[1])
folder.mkdir(parents=True, exist_ok=True)
varying = {name: [axis for axis, side in enumerate(most) if least[axis] != side] for name, (least, most, _, _) in NAMED.items()}
# These go first: once PyTorch has exported an LSTM of a fixed length, it fixes that of every other.
for name, (_, most, draws, make) in NAMED.items():
    if varying[name] and not draws:
        export(f"{name}.onnx.unpadded", make, most, open_axes=varying[name])
for name, (least, most, draws, make) in NAMED.items():
    valid = [tuple(most[axis] for axis in varying[name])] if varying[name] else []
    export(f"{name}.onnx", make, most, *valid)
    (folder / f"{name}.onnx.json").write_text(json.dumps({"Least": least, "Most": most, "Draws": draws}))
for name, (shape, make) in NETWORKS.items():
    export(f"{name}.onnx", make, shape)
