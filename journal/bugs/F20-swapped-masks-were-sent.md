# F20: a model whose masks were in another order was sent

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
A perfect model was published at a Dice of 0, though its outputs' names and the sample both showed the swap.

## Cause
Only the other targets' order was checked.

## Fix
Masks that could be mistaken for each other need names, `--outputs` or a sample that shows their order. The trial scores each two in each other's places too, and stops the model if that gains 0.05 of Dice.

## Cost
The trial scores the masks once more for each such pair.

**Upgrade:** name a model's masks after their targets, or give `--outputs`, unless a labelled sample shows their order.

## Tests
`test_masks_are_sent_only_in_a_known_order` was seen to fail without the fix.
