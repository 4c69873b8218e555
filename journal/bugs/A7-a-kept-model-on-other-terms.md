# A7: a kept .model file was accepted on other scales

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
In a second challenge, one feature had a decimal fewer, and the proved AUROC was 0.553 for 0.723.

## Cause
The file held only its integers' ranges, and no decimals or names.

## Fix
The second half of its salt is now a digest of its features, scales, units, categories, encoder, targets and classes. `prepare.Convert`, which every command and both packages pass, refuses another challenge's file.
A salt was always any bytes, so the format and the members are unchanged. A trailer on the kept file would have made its hash differ from `model_sha256`, and a new format would have had to wait for the switch.
A file of version 2 names no terms. It is sent only to a challenge whose board already has it, or by force. `model check` and `model export` may have no ledger to ask, and warn. Old receipts verify with the old file or its ONNX file.

## Cost
The salt's secret has 128 bits, and not 256. An ONNX file gives another hash than in version 2, and [still counts once](F330-an-upgrade-charges-a-model-again.md).

**Upgrade:** a `.model` file that version 2 kept needs `--force` where it has no score yet.

## Tests
`prepare.TestAKeptModelFitsOnlyItsOwnTerms` was seen to fail without the check. `prepare.TestAFileOfVersion2IsInDoubtAndStillStandsForItsSubmission` covers old files.
