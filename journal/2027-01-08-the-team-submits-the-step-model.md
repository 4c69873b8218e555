# The team submits the step model

## The problem
We counted one predictor and promised the figure of another. Between a library's model and the published table lay four lossy steps: float32,
the features' scales, integers and bins. Models with different figures can give the same table, so each rule that guessed the loss either
missed some (W242, W402, W461, W462, W480, W481, W490) or refused honest models (W97, W222, W243, W291). It could also be gamed: leaving
out the `tied` marks raised one published average precision from 0.156 to 0.172.

## The choice
The team's client converts the model, and submits the integer model with integer cuts. That *step model* is what is proved, scored, ranked and
exported. Poor bins cost a team points, and cannot make a figure false.
