"""Exports untrained networks of two classes into a folder, for networks_test.go."""

import sys
from collections.abc import Callable
from pathlib import Path

import torch
import transformers
from torch import nn
from torchvision import models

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

folder = Path(sys.argv[1])
folder.mkdir(parents=True, exist_ok=True)
for name, (shape, make) in NETWORKS.items():
    torch.onnx.export(make().eval(), (torch.rand(1, *shape),), folder / f"{name}.onnx", external_data=False, verbose=False)
