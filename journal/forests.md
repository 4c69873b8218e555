# Forests

ONNX Runtime takes 5 to 8 µs a record for 100 trees of depth 6. `internal/forest` gives the same results in about a quarter of that.
